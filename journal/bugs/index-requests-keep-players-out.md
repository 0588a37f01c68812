# A client that keeps reconnecting for the index keeps HLS players out

**Found by** an independent test of the relay's guards and the operator's tools.

**How it shows.** One client, whose token has one seat, asks for the index of a 3 Mbit/s channel on 100 new connections a second, and fetches nothing else. An edge of 1 Gbit/s then answers 503 to about 60% of new players, while `hitless_headroom_ratio` shows over 0.9. With 100 Mbit/s, 20 connections a second refuse 85%. Library viewers are unharmed.

**Cause.** `Handler.admit` expects a player for each remote address and port, for 14 s, even once that connection has closed.

**Tried, and undone.** Expecting no more players of a token than it has `seats` [let ordinary players overfill the relay](seats-let-hls-players-overfill-a-relay.md).

**Fix.** A balancer sends the same requests, and its crowd must be refused before its bytes show. So what an address is expected to take still counts against its own players, but the biggest such claim counts against others for no more than their own. See [seats](../hls-seats.md).

**Test.** `TestOneClientKeepsNoPlayerOut/reconnect`, in `internal/session/hls`.
