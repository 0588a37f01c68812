# A recording's target duration rises

**Found by** the recorder's random stories.

**How it showed.** A group of over 1.75 periods raised a growing playlist's `EXT-X-TARGETDURATION`, which may never change.

**Cause.** The target was the longest entry's.

**Fix.** The index's target stands, and a longer group's `EXTINF` is understated. The next segment has its own date, and a new player gets the true length. hls.js and Shaka played through one such group with no stop.

**Tests.** `TestATargetDurationOutlastsAGroupOfTwoPeriods`, in `internal/clients/record`.

**Cost, and what is left.** A much longer period still raises the target: every segment would be understated, and players go by those lengths.
