# A first group of few frames without timestamps is served too old (open)

**How it shows.** In the simulator, with crowded and mixed seed 770003775. The only source declares nothing, has no timestamps and sends two frames a group. With no fault, a viewer who joins in its second group gets the first at an age of 4.16 s.

**Found by** a sweep of fresh seeds.

**Cause.** Not traced. The age counts the second that the first frame covers, which the edge probably does not know yet.

**Test.** `TestAJoinerGetsNoOldFirstGroupOfFewUnstampedFrames` in the simulator, expected to fail.

**Tried.** Nothing yet.
