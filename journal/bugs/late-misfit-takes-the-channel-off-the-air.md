# A wrong track that a source adds later takes the channel off the air

**Found by** reading [the trial of a source](../trial-of-a-source.md).

**How it showed.** In a test, a second `main` with no sound passed its trial and replaced the first. Then it added mono sound where stereo is listed, and was refused.

**Cause.** A new track was checked whenever it came, though one that changes only raises an alarm.

**Fix.** A new track only raises that alarm too, from 3 s after its source was admitted, or 1 s if it replaced another.

**Test.** `TestAMisfitThatComesLaterLeavesTheChannelOnTheAir` in `internal/core`.

**Cost.** Viewers can get that track in the wrong format.
