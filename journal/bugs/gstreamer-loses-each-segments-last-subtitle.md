# GStreamer loses each segment's last subtitle

**Found by** the first run of `hls-pairs.test.ts`.

**How it showed.** With a subtitle each second and groups of 2 s, it had every other one.

**Cause.** Its parser gives out a cue at the blank line after it, and a segment ended without one.

**Fix.** A segment of WebVTT ends with a blank line.

**Test.** `TestASegmentsSubtitlesAreWrittenFromItsOwnFrames`, and `hls-pairs.test.ts` where GStreamer is installed.
