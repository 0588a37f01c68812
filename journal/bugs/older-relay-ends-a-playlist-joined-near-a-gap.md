# An older relay ends the playlist of a player that joined near a gap

**Found by** an independent test of the fixes.

**How it shows.** Link a relay to one of dcde4000, and serve a channel's HLS at both. Let the source finish and start again, and later lose 3 s of its feed. Load the index at the new relay 6 s afterwards, and ask the older one for its playlist.
The answer is the earlier programme's, with `EXT-X-ENDLIST`, though the channel is live (P4). That happened in two runs of two. It passes with no gap, and with c7859fc5.

**Cause.** The index adds `_j` to `?from=`. The older `parseVariant` drops all of a variant with a letter that it doesn't know, and so loses the edition. By the code, it also loses the run, the floor, the request for silence and ffmpeg's timescale.

**Fix.** The number has a parameter of its own, `joined`, which an older relay ignores. The packaged nginx file passes it on, and keys by it.

**Tests.** `TestAnOlderRelayCanReadTheURLOfAPlayerThatJoinedNearAGap`.

**Cost.** A cache that drops the parameter loses [what it is for](hls-js-that-joins-near-a-gap-never-starts.md).
