# Shaka stops for good at a long outage (open)

**Found by** the author of the fix for steering, who tried it on Shaka too.

**How it shows.** Shaka 5.3.8 with its defaults reports error 1011 twice, and does not resume after an outage of 15 s. It does the same with dcde4000.

**Cause.** It skips gaps only if a segment follows them. At the playlist's end a gap is a critical error, which its default `failureCallback` does not retry.

**Tried.** With playlists that [list no outage](steered-hls-js-ends-on-its-dead-relay.md) it resumed after 7 s. But a relay can't tell it from hls.js, since both have the browser's `User-Agent`, and the gaps are how the manual promises to tell a page of an outage.
A `failureCallback` that retries also resumed after 7 s, and the manual gives it.

**Test.** `test/interop/shaka-outage.test.ts` requires that, and is marked as expected to fail for the defaults.
