# The last group of a standby that has left gets the wrong timescale

**Found by** a review of the core, before the fixes began.

**How it showed.** The main source (90 kHz) stalled, and the standby (1 kHz) finished that group and exited. Its timestamps were not converted.

**Cause.** The edge described only a source that was still live.

**Fix.** It also describes one that has left, if its timescale differs.

**Test.** `TestAGroupOfASourceThatHasLeftKeepsItsTimescale` in `internal/core`.

**Cost.** None.
