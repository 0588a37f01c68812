# Shaka stops for good at a long outage

**Found by** the author of the fix for steering, who tried it on Shaka too.

This is fixed for outages of up to 900 groups.

**How it showed.** Shaka 5.3.8 with its defaults reports error 1011 twice, and does not resume after an outage of 15 s. It does the same with dcde4000.

**Cause.** It skips gaps only if a segment follows them. At the playlist's end a gap is a critical error, which its default `failureCallback` does not retry.

**Tried.** With playlists that [list no outage](steered-hls-js-ends-on-its-dead-relay.md) it resumed after 7 s. But a relay can't tell it from hls.js, since both have the browser's `User-Agent`, and the gaps are how the manual promises to tell a page of an outage.
A `failureCallback` that retries also resumed after 7 s, and the preset has it.

**The rest of the cause.** Its log shows that it does start again, when its playhead leaves the playlist: it seeks, and clears its buffer. If that lands among gaps it fails once more. Its buffer is then empty, so later seeks restart nothing.

**Fix.** In an outage a playlist keeps its last three segments and all the gaps (`holdStart`). It moves on with the first new segment, so the seek comes when there is something to play.
Shaka then resumed 9 s after outages of 15 and 40 s, with and without steering. hls.js took 4 s.

**Tests.** `test/interop/shaka-outage.test.ts`, and `TestAnOutageIsGapsForAsLongAsItLasts`.

**Cost.** At 900 gaps a playlist has about 90 kB, or 6 kB compressed. With `?jwt=` on each it had 354 kB and took 17 ms to compress, so gaps after the first 32 have no token. It now takes 8 ms, once a segment for all such players.
The three segments are not counted against the relay's memory for HLS.

**Open.** A playlist must be bounded, so a longer outage still stops it. `TestAPlaylistKeepsItsStartThroughAnHourOfOutage` is expected to fail.
