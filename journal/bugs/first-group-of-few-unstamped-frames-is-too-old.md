# A first group of few frames without timestamps is served too old (partly open)

**How it showed.** In the simulator, with crowded and mixed seed 770003775. The only source declares nothing, has no timestamps and sends two frames a group. With no fault, a viewer who joined in its second group got the first at an age of 4.16 s.

**Found by** a sweep of fresh seeds.

**Cause.** The group was under way when its ingress asked for it. Its frames came at once, or nearly, and were too few to show how long they had taken, so it was dated by its arrival.

**Fix.** Until a video or sound track without timestamps is steady, a joiner passes over a group of two to four frames if a later one is whole (`afterUndated` in `splice/deliver.go`).

**Tests.** The simulator's `first-group-of-two-unstamped-frames` and `first-of-two-unstamped-frames-waited`.

**Cost.** Such a joiner starts with one group in hand, not two.

**Still open.** The group's date is still too late for a viewer who comes before the next is whole. One who came just before got it at 4.005 s, and 6 of 1,500 nearby scenarios fail.
`TestAJoinerGetsNoOldFirstGroupJustBeforeTheSecond` is marked as expected to fail.

**Tried.** Passing over only groups whose frames came too close together, by the period or the next date. Both may rest on that very group.

**Not tried.** Dropping the group at the ingress would also drop a track's first caption of two frames.
