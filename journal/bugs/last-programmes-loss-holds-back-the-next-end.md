# The last programme's loss holds back the next one's end

**Found by** a case from an independent recorded check, when it was rerun.

**How it shows.** A standby crashes, and the main source finishes. Over a minute later the main source starts again, at a relay that is just restarting, and then finishes. Viewers never get `ended`.
It failed in 2 of 12 runs. In the one that was traced, the source connected 2 ms before the relay's first link. In five that passed, it connected after.

**Cause.** `Table.arrive` decides whether a source begins a new programme as it connects. A relay with no links has no words yet, and does not decide again when they come.

**Fix.** The ingress notes when a peer says that the source's name had been off the air for a minute, and decides once it has caught up (`route/programme.go`).

**Tests.** `TestTheNextProgrammeEndsThoughItBeganBeforeItsRelayHadLinked` and `TestASourceThatIsSoonBackBeforeItsRelayHasLinkedBeginsNoProgramme` in `internal/core/route`.

**Cost.** None.
