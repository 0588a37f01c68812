# A group that was cut holds up the next for 1 s

**Found by** a second judge from outside, with its own workloads.

**How it showed.** `go test ./test/promises -faults -seed 7302 -run 'TestPromises/^odd-late-for-good-alone$'`. A Go viewer with `delivery=stream` joined a source that sends each group at once, and got its first whole group 1.02 s after its end.

**Cause.** The group before had been opened and cut. The library waited 1 s from the next group's start in case it was sent again, which a group that takes 2 s to come had always hidden.

**Fix.** Notices keep their order, so a group that was opened and never vouched for is given up once a later one has been. The browser library waits only for groups that have been vouched for.

**Test.** `TestAGroupThatWasCutDoesNotHoldUpTheNext` in `client`.

**Cost.** None.
