# hls.js plays a quarter of a channel whose sound is MP2, in parts

**Found by** an independent test of real HLS players.

**How it showed.** It showed 0.5 s of each group, and jumped over the rest.

**Cause.** hls.js appends every part of packed audio at its segment's start. Chromium takes MP2 in no other form.

**Fix.** Packed audio is listed in whole segments, beside a picture in parts. That adds no delay, since a group is whole before its first part is listed. The playlist keeps the others' server control, as the specification asks.
A blocked reload ends after 1.2 s, and hls.js then asks without blocking, so that request is held too when the group is nearly due. With no picture to keep it back, a player would stay 1.85 s from the end of whole segments, so such a radio channel's index leads to plain playlists.

**Cost.** Radio in MP2 has no low delay, though Shaka could play its parts.

**Test.** `TestPackedAudioIsListedWholeAndAsSoonAsItComes`, and `hls-pairs.test.ts`.
