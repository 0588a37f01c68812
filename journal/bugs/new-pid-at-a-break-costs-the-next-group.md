# A new PID at a break cost the next group too

**Found by** an independent test of feeds.

**How it showed.** The picture moved to another PID at a keyframe off the grid. Both sources lost 2.2 to 3.5 s, though the feed lacked nothing.

**Cause.** A new parser marks its first picture as following a loss. A spoilt group can't move the grid, and the search for a new one began only after that keyframe.

**Fix.** The picture keeps its parser if its codec stays, and that finds nothing missing. After a real loss, the search begins at the keyframe that is held, if nothing has been lost since.

**Tests.** `TestAChangedMapIsFollowedUnderTheSameVersion`, and `TestALossAtABreakCostsOnlyTheGroupThatItCut` in `test/feeds`.
