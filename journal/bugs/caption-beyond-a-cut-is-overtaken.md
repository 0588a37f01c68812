# A caption beyond a cut is overtaken by a later one (open)

**Found by** the sweep with events, in 5 of 18,000 runs, and at seed 8101102.

**How it shows.** One source is out of reach, and the other stalls or restarts, and so never sends caption 27. Viewers get its caption 29. The first source returns 0.9 s later, and supplies the pictures that 27 belongs to. Viewers never get 27.

**Why no fix is possible.** Numbers only rise, so 27 can't follow 29. Until the cut heals, the edge has had the same messages as in a run in which it never does. There, holding 29 for the budget would make it miss its own pictures.

**Tests.** `TestACaptionFromBeyondACutComesWithItsPictures` and `TestACaptionComesWithItsPicturesThoughItsEdgeThenPauses` allow no excuse, and are marked as expected to fail.
The simulator's judge demanded such a caption. It now excuses one only if a later one came from a source that never sent it, while its own source was cut off or behind a slow link, or had been within 3 s.
It also excuses an event whose edge was paused from within 0.65 s of its sending, when it may wait for a standby, until it was stale (seed 8301284).
