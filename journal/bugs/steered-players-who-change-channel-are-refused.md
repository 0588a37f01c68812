# Steered players who change channel are refused at a half-empty relay

**Found by** an independent test of overload. It came with [seats for HLS players](../hls-seats.md).

**How it showed.** 14 players changed channel every 4 s, and took 4.5 of a relay's 12 Mbit/s. They were refused 174-244 times. So were 20 who changed every 10 s, 100-151 times.

**Cause.** Each index gave a new id, and so a new seat and a new expected start, while the old ones took up to 14 s to lapse.

**Fix.** An index frees the seat of the player whose playlists that connection has carried, and no other's, for half a second or more (`admit/lines.go`).
The new seat is tested as any newcomer's. If the old player is still there, as on a page with several, its next reload takes the movers' test. Both cases now have no refusal, nor have 16 who change every 2 s.

**Test.** hls `TestASteeredPlayerThatChangesChannelHoldsOneSeat`, which also has a rush on one connection.

**Cost.** A map entry for each steered connection, written at each reload. A player that shares a connection can lose its seat for one reload, and be moved if movers fill the relay meanwhile.

**Not built.** Giving the connection's id out again would book a page's players as one. Going by address would let a rush behind one NAT unseat those who are watching.

**What is left.** A player that dials anew for each channel, or leaves within half a second, still holds its old seat until that lapses.
