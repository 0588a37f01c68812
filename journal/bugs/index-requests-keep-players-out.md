# A client that keeps reconnecting for the index keeps HLS players out

**Found by** an independent test of the relay's guards and the operator's tools.

The cap by `seats` that is described here was [undone](seats-let-hls-players-overfill-a-relay.md) with its test, so that part is open.

**How it shows.** One client, whose token has one seat, asks for the index of a 3 Mbit/s channel on 100 new connections a second, and fetches nothing else. An edge of 1 Gbit/s then answers 503 to about 60% of new players, while `hitless_headroom_ratio` shows over 0.9. With 100 Mbit/s, 20 connections a second refuse 85%. Library viewers are unharmed.

**Cause.** `newcomers.admit` expects a player for each remote address and port, for 14 s, even once that connection has closed.

**Fix.** A token is expected to bring [no more players than it has seats](one-hls-client-takes-all-the-room.md): `TestATokenTakesTheRoomOfNoMorePlayersThanItHasSeats`.

**Open.** A balancer that keeps no connections, as nginx by default, sends the same requests for a crowd that shares a token. That crowd must be refused before its bytes show.
`TestAClientThatReconnectsForTheIndexIsNoCrowd`, in `internal/session/hls`, is expected to fail.
