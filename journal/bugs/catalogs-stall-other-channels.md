# One publisher's catalogs stall other channels

**Found by** a review of the core, before the fixes began.

**How it showed.** 200 channels each sent a 240 KB catalog every 2 s, with a long edit list in its MP4 header. A viewer of another channel waited up to 3.8 s for a 1 s group.

**Cause.** The monitor parsed every catalog that was due in one tick, under the shard's lock. One took 34 ms.

**Fix.** A shard parses 1 MiB of catalogs a second, and 256 KiB at once. The rest wait, and small ones pass large ones.
An edge's merging of two sources' catalogs had the same fault, at up to 40 ms each. Long ones share a ration, and the supplier's own is served until their turn comes.

**Tests.** `TestCatalogsAreParsedAFewAtATimeAndSmallOnesFirst` and `TestLongCatalogsAreMergedAFewAtATime` in `internal/core`.

**Cost.** When hundreds of sources connect to one shard at once, some have their health a few seconds later. Viewers don't wait for that.
