# An encoder that happens to restart at the timestamp where it stopped is dark

**Found by** an independent test of the clients, with random feeds on real processes.

**How it showed.** An encoder stops 1.7 s after its timestamps wrap, and is back 2.2 s later from 1.4 s. The channel was still dark 25 s later, when the run ended. With dcde4000 it came back. With the wrap 4.5 s away, it plays on.

**Cause.** A new sender that starts within 0.5 s of where the last one stopped is taken to [resume, and so to be late](encoder-that-loses-time-is-dark.md).

**Fix.** The keyframes tell the two apart. A sender that resumes has its first where one was due, or on its very next picture. Any other has restarted.

**Test.** `TestAnEncoderThatRestartsJustAfterAWrapIsLive` in `test/feeds`.

**Cost.** A sender that resumes with a new keyframe, and has lost from four pictures to 0.5 s, is live and not late.

**What no rule can tell.** An encoder that restarts within four pictures after its last timestamp sends just what `TestAnEncoderThatResumesWhereItStoppedIsLate` does, which must be late. Both have a new connection, and a new muxer's counters.
