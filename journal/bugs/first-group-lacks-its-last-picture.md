# At 60 frames a second, a source's first group lacks its last picture

**Found by** the developer who was fixing a related bug.

**How it showed.** With the manual's first recipe, the first group had 119 pictures of 120, and the publisher warned of a missed boundary.

**Cause.** ffmpeg stretches the first picture over the sound's priming, which is 21 ms. The durations then added up to a group one picture early.

**Fix.** The first group is held until the next keyframe anyway, so that keyframe ends it.

**Test.** `TestTheFirstGroupHasItsLastPicture` in `internal/clients/grouping`.

**Cost.** None.
