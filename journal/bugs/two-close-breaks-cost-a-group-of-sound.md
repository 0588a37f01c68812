# Two breaks within a second cost a group of sound

**Found by** an independent test of feeds.

**How it showed.** With sound that trailed by 0.7 s, 1.6 s of it were lost at up to half of such breaks.

**Cause.** The cutter kept one former grid, so the second move replaced a boundary that the sound had yet to reach. And the check for a fragment that holds a whole group went by the picture's boundary, so it ended a group of sound after one block. The edge then dated the group before as stale.

**Fix.** The cutter keeps its latest grids, and every rule for sound goes by the sound's boundaries.

**Tests.** `TestKeyframesThatMoveTwiceInASecondLoseNoSound`, seeded, in `test/feeds`. It found the second cause after the first was fixed.
