# With content steering, hls.js stops for good at an outage

**Found by** an independent test of the clients.

**How it showed.** Link two or three edges that have a `--public-address`. Play a channel in hls.js 1.7.5 at one's public address, while the others have no HLS players of it. Kill the only source, and start it again 20 s later.
The player has a fatal load error 10 to 15 s into the outage, and never resumes (P4). One that reaches the same relay by another name, and so has no steering, plays through the gaps.

**Cause.** hls.js takes an `EXT-X-GAP` for its pathway's failure, and [bars that for 300 s](steered-hls-js-stops-at-a-rolling-restart.md). The next relay has no entry for the channel, and `table.enter` in `internal/session/hls/table.go` makes none
without a source. It answers the playlist with 503 after 6 s, and the player runs out of pathways.

**Fix.** The last pathway is the player's own relay again, where it waits among the gaps.

**Test.** "in an outage, and plays when that is over", in `test/interop/hls-steering-twice.test.ts`.

**A relay that never had the channel** has no number, period or format to list gaps by, and answered 503. hls.js gave up there after three tries, behind a balancer or once its own relay had died. Two answers now keep it waiting:

- A playlist that ends in a gap has an entity tag. A browser sends that back, such a relay answers 304, and the player gets the browser's copy.
- The last pathway has `wait=always`, and gets one gap, at a number from its URL. No other URL gets that, since for a player that had it from another relay the numbers would fall.

The tests are in `internal/session/hls/steered_outage_test.go`, with "behind a balancer whose relay restarts in an outage" in `test/interop/hls-trouble.test.ts`.
A player on the last pathway is not told if the channel ended while no relay that it could reach had it.

**The mesh does know the numbers.** A source's last word says where its times stopped, and every relay has that for ten minutes. So a player with no steering or tag now gets the true gaps (`outageOf`). With the gaps alone hls.js resumed, but Shaka stopped for good, where it had outlasted the 503s. The playlist therefore begins three segments before them, as `holdStart` has it.
Behind the packaged cache, with a relay that restarted 0.5 or 7 s into an outage of over 30 s, both players resumed, in whole segments and in parts. hls.js had stopped each time. The test is `TestARelayThatNeverHadTheChannelListsTheGapsOfItsOutage`, in `test/feeds`.

**Open.** Where no relay has such a word, as after a lone relay's restart or for a source other than `hitless publish`, a player with no steering still gets 503 if it sends no tag: it is no browser, is behind a cache, or had seen no gap. Its request is the same after a minute of watching as after a day, and it needs other numbers in each case.
`TestAPlayerWithNoSteeringOrTagGetsAPlaylistInAnOutage` is marked as expected to fail.

**Tried for those.** A proxy gave other answers throughout an outage of 25 s, in one run each. ffmpeg resumed after all of them.

| In place of 503 | hls.js | Shaka |
|---|---|---|
| A playlist with no segment | A fatal error | Resumed |
| One gap, at the URL's number | Went back 12 s twice, and then stopped | Resumed |
| That, after 6 s | Went back 12 s, and resumed | Resumed |
| That, dated now | Went back 12 s twice, and resumed. It stopped if every other answer was the true one. | Resumed |
| One gap after 6 s, and [a long part](steered-hls-js-loops-in-an-outage.md) | Never resumed | Never resumed |

Each repeats pictures or stops in silence, where a 503 tells the page. None was kept.
