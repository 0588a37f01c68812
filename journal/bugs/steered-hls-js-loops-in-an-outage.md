# A steered hls.js loops its last two seconds in an outage

**Found by** an independent test of the fixes.

**How it shows.** Play a channel in hls.js at two edges that have a `--public-address`. Stop its only feed for 7 s, twice, and then for 20 s.
In the last outage seven players of eight went back by 2 to 3 s, six times each, and showed the same pictures again. They played on when the feed returned.
With no steering none of four did. With c7859fc5 one of eight went back once.

**Likely cause.** Gaps take the player to a pathway with `wait=quietly`, whose playlist stands still. By its source, `synchronizeToLiveEdge` in hls.js seeks back at a reload that finds a starved playhead beyond the playlist's end.
A playlist that lists gaps stays ahead of the playhead.

**Not repeated.** In about 40 more runs in Chromium 156, the playhead stopped 20 to 120 ms short of the end, and stayed. They had feeds that were dropped, paused and restarted, B-frames, a ladder, three codecs of sound or none, and sound that outlasted the picture.
So what took it past the end is not known. Put 0.1 s past it by the page, hls.js did go back and show the last segment again.

**Fix.** Such a playlist now ends in one `EXT-X-PART` with `GAP=YES`, which lasts as long as the outage. hls.js counts that into the playlist's end. It does not ask for a lone part, so it keeps its pathway.

**Tests.** "hls.js repeats nothing in a later outage" in `test/interop/hls-steering-dead-end.test.ts`, and `TestAQuietPlaylistStaysAheadOfAPlayerThatHasRunDry`.

**Cost.** The part has no `EXT-X-PART-INF`, which the specification asks for. A strict player may refuse such a playlist, as it may one that stands still.
