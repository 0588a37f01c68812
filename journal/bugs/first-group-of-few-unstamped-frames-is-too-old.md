# A first group of few frames without timestamps is served too old

**How it showed.** In the simulator, with crowded and mixed seed 770003775. The only source declared nothing, had no timestamps and sent two frames a group. With no fault, a viewer who joined in its second group got the first at an age of 4.16 s.

**Found by** a sweep of fresh seeds.

**Cause.** The group was under way when its ingress asked for it. Its frames came at once, or nearly, and were too few to show how long they had taken, so it was dated by its arrival.

**Fix.** Until a video or sound track without timestamps is steady, a joiner passes over a group of two to four frames once a later one is reported (`afterUndated` in `splice/deliver.go`).
The ingress reports the start of the group after such a first one, which it otherwise leaves implied. Until then the first is no older than a period and a frame.

**Tests.** `TestAJoinerGetsNoOldFirstGroupJustBeforeTheSecond`, and the simulator's `first-group-of-two-unstamped-frames`, `first-of-two-unstamped-frames-waited` and `first-of-two-unstamped-frames-before-the-second-group`.
None of 1,000 nearby scenarios fails, where 485 did.

**Cost.** Such a joiner waits for the second group to end.

**Tried.** Passing over only groups whose frames came too close together, by the period or the next date. Both may rest on that very group.
Reporting the start of every group while no period is known made resting captions `unavailable`. Dropping the group at the ingress would also drop a track's first caption of two frames.
