# hls.js stops at a relay that missed a restart, if the source had run for hours

**Found by** a tester who tried the fix for [ffmpeg's lost sound](ffmpeg-loses-its-sound-at-a-relay-that-missed-a-restart.md) with larger timestamps. The last release has it too.

**How it showed.** A source whose timestamps had reached 5 hours restarted from 0, and hls.js then moved to a relay that had not seen that. It stopped with `PTS for video frame exceeds range allowed by implementation`.
So it did after a restart from Unix time, and after any restart with 10 s groups. The earlier tests restarted from 1,000 s, with short groups.

**Cause.** Such a relay raised the media sequence by 2^40, and by that again for each hour by which the timestamps had gone back. hls.js moves its timeline on by a target duration for each number.
Chromium's times end at 2^63 µs, which five such leaps of 2 s segments exceed.

**Fix.** A leap is 2^37, plus 2^19 for each hour, and at most 2^39. That fits with 16 s segments, and still exceeds Unix time in 5 ms groups.
A player that joined at an older relay may already have had the older leap, so it gets that wherever it fits. hls.js played on in all three cases, and after joining at a relay of the last release. With 10 s groups it first stood still for 27 s.

**Test.** `TestALeapFitsInABrowsersTimeline` in `internal/session/hls`, and "on a relay that never saw the source" in `test/interop/hls-trouble.test.ts`, whose source has now run for a day.

**Cost.** Older and newer relays give a player that joined at a newer one different leaps. A source whose group numbers exceed 2^37 without being its timestamps over a period can restart to numbers that the leap does not cover.
