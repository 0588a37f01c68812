# With content steering, hls.js stops for good at an outage

**Found by** an independent test of the clients.

**How it showed.** Link two or three edges that have a `--public-address`. Play a channel in hls.js 1.7.5 at one's public address, while the others have no HLS players of it. Kill the only source, and start it again 20 s later.
The player has a fatal load error 10 to 15 s into the outage, and never resumes (P4). One that reaches the same relay by another name, and so has no steering, plays through the gaps.

**Cause.** hls.js takes an `EXT-X-GAP` for its pathway's failure, and [bars that for 300 s](steered-hls-js-stops-at-a-rolling-restart.md). The next relay has no entry for the channel, and `table.enter` in `internal/session/hls/table.go` makes none
without a source. It answers the playlist with 503 after 6 s, and the player runs out of pathways.

**Fix.** The last pathway is the player's own relay again, where it waits among the gaps.

**Test.** "in an outage, and plays when that is over", in `test/interop/hls-steering-twice.test.ts`.

**Open.** The neighbour still answers 503, so a player that a balancer sends there for the whole outage gives up. With no source, that relay has no number, period or format to list gaps by.
`TestAPlayerThatIsSteeredAwayInAnOutageGetsAPlaylist` in `internal/session/hls` is marked as expected to fail.
