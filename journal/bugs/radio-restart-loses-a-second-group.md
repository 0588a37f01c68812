# A radio sender's restart loses two groups

**Found by** an independent test of the clients. It was never released.

**How it showed.** The sender of a channel with only sound was away for 1.2 s, and viewers lost 3.8 s.

**Cause.** A step after a silence aborted the open group, so that a keyframe could begin the next. Sound has none, so it waited for the next boundary.

**Fix.** That is done only for a feed with pictures. Sound alone has its gap filled with silence, as before.

**Test.** `TestARestartCostsRadioOnlyTheGroupThatItCut` in `test/feeds`.

**Cost.** None.
