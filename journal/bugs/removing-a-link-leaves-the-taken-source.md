# Removing a link puts viewers on the source that the operator left

**Found by** an independent test of the operator's tools.

**How it shows.** Take the backup, and remove the link that it crosses just before a group ends. Viewers get four groups of the main source, though another path works.

**Cause.** Near a group's end, an edge asks another source before another path.

**Fix.** For a taken source it asks another path first.

**Test.** `TestABrokenLinkLeavesViewersOnTheTakenSource` in `internal/check/sim`.

**Cost.** If it was the ingress that died, the standby can be asked a round trip later.
