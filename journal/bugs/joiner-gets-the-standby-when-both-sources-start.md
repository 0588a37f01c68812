# A viewer who joins as both sources start gets the standby

**Found by** an independent test of the fixes. dcde4000 has it too.

**How it showed.** With no fault, viewers got the standby for 14 s, sometimes on one track only. That was so in four of four runs in which the viewer came before the first group.

**Cause.** A receiver holds its first group until it has found the keyframes, and then sends it whole. The edge had by then asked both, and took the copy that came a few milliseconds sooner.

**Fix.** When a source that had nothing opens the track with a whole group, a better one that is connected gets the allowed skew to do the same (`aboutToOpen` in `splice/start.go`).
The rule for encoders that connect together did not serve, since it needs a route that has not been asked and a group that is unfinished.

**Test.** `TestAViewerWhoJoinsAsBothSourcesStartGetsTheMainOne` in `test/feeds`.

**Cost.** If the main source is connected and sends nothing, the standby's very first group comes 0.55 s later.
