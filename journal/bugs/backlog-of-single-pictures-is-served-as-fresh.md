# A backlog of single pictures without timestamps is served as fresh

**Found by** a tester who read the fix for slow sources without timestamps, in the simulator.

**How it showed.** A lite-04 source of one frame every 500 ms stalled, or its ingress was paused. Its backlog was then delivered up to 20 s old.

**Cause.** Numbers tell no time for groups of one frame, since they may be captions. Frames of sound owe a silence until it is made up, but those of 250 ms or more owed nothing.

**Fix.** A steady track of such frames owes a silence of over four periods for as long as its groups come faster than usual (`unpaid` in `guess/slowing.go`).

**Test.** `TestABacklogOfSinglePicturesWithoutTimestampsIsOld` in `internal/core`.

**Cost.** If such a track rests while no other of its source flows, and its numbers don't move on, the first group after the rest [waits to see](groups-after-a-rest-are-lost.md) whether a backlog follows.
