# A standby with a wrong timescale takes a sound source off the air for good

**Found by** a review of the core, before the fixes began.

**How it showed.** A standby stated 48 kHz and stamped in 44.1 kHz. Viewers of the main source got 13 groups of 149.

**Cause.** The edge dates each group by the earliest word of any source. That standby's dates ran ever earlier, whether guessed or declared, since a declaration may be out by 5%.

**Fix.** Timestamps may fall short of a declared period by a frame in all, and beyond that the numbers count. A source whose guessed period is not the track's dates others only by its arrivals.

**Test.** `TestAStandbysTimescaleDisturbsNoSoundSource` in `internal/core`.

**Cost.** A source whose groups really are up to 5% shorter than it declares is dated that much too fresh while it is late.

**Tried.** A slack of 4% at the edge alone missed declared standbys, and rates that are out by 2%.
