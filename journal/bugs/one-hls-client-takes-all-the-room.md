# One HLS client keeps every newcomer and mover out

**Found by** an independent test of the relay's guards and the operator's tools.

The cap by `seats` that is described here was [undone](seats-let-hls-players-overfill-a-relay.md) with its test, so that part is open.

**How it shows.** An edge has `egress: 1Gbit/s` and a channel of 3 Mbit/s. One client, whose token has one seat, asks for a segment 200 times a second, reads nothing and hangs up. The edge's headroom falls to 0, and it refuses every new viewer and player. When its neighbour crashes, that one's viewers stay dark (P2). Its own viewers play on.
With 100 Mbit/s, 30 requests a second are enough. So is one connection that fetches a segment in a loop, on a fast line. dcde4000 admits everybody beside the client that hangs up.

**Cause.** `Handler.send` counts a whole segment unless the request was cancelled when the write returned, so on HTTP/1.1 it counts bytes that never left. `Room.readPlayers` books them against movers too, and nothing limits one token's or connection's share. Requests that are cancelled on HTTP/3 are not counted.

**Fix.** An answer counts only if all of it was written. That alone failed, since the kernel took a whole segment, so an HTTP socket now holds at most 128 KiB unsent.
The holders of a token with `seats` take the room of at most one player for each. They are still served, since the manual says that HLS uses no seats.

**Tests.** `TestASegmentThatCouldNotBeWrittenTakesNoRoom` and `TestATokenTakesTheRoomOfNoMorePlayersThanItHasSeats`, in `internal/session/hls`.

**Cost.** More players than seats on one token load the port unseen, as all players did with dcde4000.
The limit on unsent bytes raised the CPU for a video segment on HTTP/1.1 from 746, 617 and 879 µs to 858, 764 and 906, in alternate runs of `bench/hls` on a busy host.

**Open.** Without `seats`, a connection that fetches a segment 300 times is also what a balancer sends for 300 players who share a token. Their load must count, or [it starves other viewers](hls-players-count-against-no-limit.md).
