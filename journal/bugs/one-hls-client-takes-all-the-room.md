# One HLS client keeps every newcomer and mover out

**Found by** an independent test of the relay's guards and the operator's tools.

**How it shows.** An edge has `egress: 1Gbit/s` and a channel of 3 Mbit/s. One client, whose token has one seat, asks for a segment 200 times a second, reads nothing and hangs up. The edge's headroom falls to 0, and it refuses every new viewer and player. When its neighbour crashes, that one's viewers stay dark (P2). Its own viewers play on.
With 100 Mbit/s, 30 requests a second are enough. So is one connection that fetches a segment in a loop, on a fast line. dcde4000 admits everybody beside the client that hangs up.

**Cause.** `Handler.send` counted a whole segment unless the request was cancelled when the write returned, so on HTTP/1.1 it counted bytes that never left. `Room.readPlayers` books them against movers too, and nothing limits one token's or connection's share. Requests that are cancelled on HTTP/3 are not counted.

**Fix.** An answer counts only if all of it was written. That alone failed, since the kernel took a whole segment, so an HTTP socket now holds at most 128 KiB unsent.

**Test.** `TestASegmentThatCouldNotBeWrittenTakesNoRoom`, in `internal/session/hls`.

**Cost.** The limit on unsent bytes raised the CPU for a video segment on HTTP/1.1 from 746, 617 and 879 µs to 858, 764 and 906, in alternate runs of `bench/hls` on a busy host.

**Tried, and undone.** Counting a token as no more players than it has `seats` [let ordinary players overfill the relay](seats-let-hls-players-overfill-a-relay.md). [Pacing segments](hls-bursts-harm-other-viewers.md) let one client delay everybody's.

**A client that fetches in a loop** sends what a balancer does for 300 players, so that stayed open until the operator could list those. What an unlisted address takes beyond [its seats](../hls-seats.md) now goes last, and is no load.
`TestOneClientKeepsNoPlayerOut` and `TestWhatAClientTakesBeyondItsSeatsGoesLastUnlessItIsListed`, in `internal/session/hls`, show it.

**Open.** Before a relay without `egress` has found its port's rate, nothing paces such a loop.
