# A caption beyond a cut is overtaken by a later one (open in part)

**Found by** the sweep with events, in 5 of 18,000 runs, and at seed 8101102.

**How it shows.** One source is out of reach, and the other stalls or restarts, and so never sends caption 27. Viewers get its caption 29. The first source returns 0.9 s later, and supplies the pictures that 27 belongs to. Viewers never get 27.

**Cause.** An event was known by its number, and 27 can't follow 29. This file once called that a proof that no fix is possible. It assumed that viewers must see the source's numbers.

**Fix.** Caption 27 is delivered as 30; see [the design](../events-by-content.md).

**Test.** `TestACaptionFromBeyondACutComesWithItsPictures`. The simulator's judge no longer excuses such a loss.

**Still open.** An event may wait up to 0.65 s for the lead's copy. If its edge is paused in that time, and until it is stale, it is lost (seed 8301284). The judge excuses that, and `TestACaptionComesWithItsPicturesThoughItsEdgeThenPauses` is marked as expected to fail.
