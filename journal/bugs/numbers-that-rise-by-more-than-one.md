# A source whose numbers rise by more than one loses most groups

**Found by** a tester of the core.

**How it showed.** One undeclared source, and no fault. The last release does the same, and its `Track.Begin` asks only that a number be above the last.

| Groups | Step | Viewers |
|---|---|---|
| 0.5 s | 5 | got one group in seven, 3.5 s old |
| 0.5 or 1 s | 500 or 1,000 | got `renumbered` at nearly every group |
| 2 s | 2 | played, but resumed after up to 8.4 s when a relay failed |

**Cause.** An edge waited for the numbers in between, and took each for a period, so the source was misaligned with itself.

**Fix.** The ingress learns the stride (`ingress/stride.go`) and reports it. A step counts only if the timestamps leave no room for a group, so a source that drops every other group has none.
A small step [must also recur](source-that-skips-groups-passes-for-a-stride.md).
Its estimator gets numbers that rise by one. An edge measures in strides (`media.Stride`), and expects the number that a source has shown, since steps in milliseconds wander (`splice/stride.go`).
With no stride, the arithmetic and the bytes on the wire are as before. Above a stride of 30, HLS counts on by one; it listed a single segment.

**Tests.** `TestNumbersMayRiseByMoreThanOne`, `TestAPairWhoseNumbersRiseByMoreThanOneFailsOverAndBack`, `TestALateSourceWhoseNumbersRiseByMoreThanOneIsNotServed`,
`TestNumbersThatRiseFasterThanADeclaredPeriodContradictIt` and `TestGroupsThatAreNumberedInMillisecondsAreListedInARow`. `TestASourceThatLeavesOutEveryOtherGroupHasNoStride` is the control.

**Cost.** A field in reports, which a relay of the last release doesn't pass on. It is [told the time of one number](strides-break-in-a-half-upgraded-mesh.md) instead. Health records carry no count for such a track, so an unwatched pair raises no `misaligned`.
The simulator's sources have no strides, so no sweep covers them.

**Still open, not reached.** Above a stride of 30, each relay counts HLS segments from the first group that it saw, so a player that changes relay can stop.
`TestAPlayerOfGroupsThatAreNumberedInMillisecondsChangesRelay` is marked as expected to fail. Dividing by the stride would make relays agree only where steps never wander, and the first group comes before the stride is known.

**HLS is closed since.** Above a stride of 30 the media sequence is the number divided by a power of two, at every relay. That lists about one gap of 1 ms for each group.
