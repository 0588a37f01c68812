# A step in the timestamps misplaces a subtitle that is waiting

**Found by** reading, after [the same fault in cues](step-or-reconnect-loses-a-cue.md).

**How it showed.** A change of teletext came 2 s before its picture, and the feed's times stepped meanwhile. It was shown as much too late or too early as the step was long.

**Cause.** A waiting change kept the input's time, and got the shift that was in force when each picture was written.

**Fix.** It keeps the shift with which it came. Pictures are read ahead, so one that came within 0.2 s of the step takes whichever shift puts it nearer to them.

**Test.** `TestSubtitlesKeepTheirPicturesThroughAStep` in `internal/clients/grouping`.

**Cost.** None. In those 0.2 s, a step shorter than twice a subtitle's lead can still move it by the step.
