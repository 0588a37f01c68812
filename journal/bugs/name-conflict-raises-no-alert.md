# A second relay with a name in use raises no alert

**Found by** the check of the promises from outside.

**How it showed.** All its neighbours refused it, which is the usual case, and `hitless_name_conflicts` stayed 0 on every relay.

**Cause.** Only names that were twice in the route table counted, and a relay with no link is in nobody's.

**Fix.** A link that was refused for its name in the last 20 s counts too, at both ends.

**Test.** `TestARelayThatIsRefusedForItsNameIsAConflictUntilItStops` (internal/session/link).

**Cost.** None. Relays that have no dealings with the second one do not report it.
