# The HLS index understates the bitrate after a still picture

**How it showed.** A 360p picture stood still for 30 s and then moved, at 2,290 kbit/s. During the still the index offered it at 127 kbit/s, and 17 s after it with an average of 791. A player reads that once, and the relay books a new player at the average.

**Cause.** A segment was left out as blank only below an eighth of the usual rate, and a detailed keyframe alone is more. The average ran over the track's whole life.

**Fix.** A segment that is two thirds keyframe can't lower the estimate. The average is that of the busiest six segments. The same feed is offered at 576 kbit/s, from its size, and at 2,279 once it has moved.

**Cost.** The average of a channel whose rate varies is now nearer its peak. One that has only ever been still, and declares no rate, is still a guess.

**Test.** `TestAStillPictureDoesNotLowerTheRatesInTheIndex`, in `internal/session/hls`.
