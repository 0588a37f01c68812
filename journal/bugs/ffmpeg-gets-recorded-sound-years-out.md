# ffmpeg gets a recording's sound years out

**Found by** an independent test of the recorder.

**How it showed.** After a change from 48 to 44.1 kHz, its sound was 4.6 years from its picture.

**Cause.** The index gave ffmpeg one timescale, as a relay's does, but segments ignored it.

**Fix.** Headers and segments are converted to the timescale in their link.

**Tests.** `TestFFmpegGetsOneTimescaleAcrossAChangeOfSampleRate`, in `internal/clients/record`.

**Cost, and what is left.** Those links have other bytes than in the first release.
