# A steered hls.js loops its last two seconds in an outage

**Found by** an independent test of the fixes.

**How it shows.** Play a channel in hls.js at two edges that have a `--public-address`. Stop its only feed for 7 s, twice, and then for 20 s.
In the last outage seven players of eight went back by 2 to 3 s, six times each, and showed the same pictures again. They played on when the feed returned.
With no steering none of four did. With c7859fc5 one of eight went back once.

**Likely cause.** Gaps take the player to a pathway with `wait=quietly`, whose playlist stands still. By its source, `synchronizeToLiveEdge` in hls.js seeks back at a reload that finds a starved playhead beyond the playlist's end.
A playlist that lists gaps stays ahead of the playhead. This has not been traced in the browser.

**Test.** `TestAQuietPlaylistStaysAheadOfAPlayerThatHasRunDry` is marked as expected to fail. It shows only that the playlist stands still, so check any fix in a browser.
