# A cue came after a gap as if it were fresh

**Found by** the independent recorded check, and a review of the known bugs.

**How it showed.** A cue was announced just before a gap in the feed, or within a first group that stalled. It was delivered 6 to 10 s after its picture, with an age of under 0.2 s.

**Cause.** Every cue was published as born at that moment. The one guard left out only cues that had been seen to wait, and none has before the first group, or in the pictures just before a gap.

**Fix.** A cue is as old as its picture: the lateness of the media, plus the time by which the feed has passed it. The budget does the rest. One that is over 4 s past is not sent, and is still restated with the groups for as long as its break is on. The flag for cues that had waited is gone.

**Tried.** Dating a cue by the monotonic clock as it is heard was reasoned through. It would drop the cue of a picture that is shown, where a late feed is called live.

**Tests.** `TestACueIsAsOldAsItsPicture`, seeded, in `test/feeds`.

**Cost.** A cue that an encoder first announces over 4 s after its splice no longer goes out on `scte35`.
