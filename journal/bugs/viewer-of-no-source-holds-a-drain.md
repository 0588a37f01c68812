# One viewer of a channel with no source holds a drain for its whole timeout

**Found by** a tester of the operator's tools.

**How it showed.** A Go viewer listed two relays, and its channel's source had been killed, or never existed. SIGTERM to its relay then took 30 s, as it did in the last release.

**Cause.** Such a viewer left a draining relay only for one that was not cut off. A relay says that it is cut off from a channel with no source too, and only a group takes that back.

**Fix.** In both libraries, a relay that has since been found to have no groups will do as well (`releaseDraining`). The same drains took 0 to 3.9 s.

**Test.** `TestAViewerOfAChannelWithNoSourceLeavesADrainingRelay` in `internal/policy/move`, whose trace the browser library replays.

**Cost.** If the other relay really is cut off, and the source returns within the drain, the viewer misses what the draining relay could still have sent. The viewer cannot tell that from the ordinary case.
