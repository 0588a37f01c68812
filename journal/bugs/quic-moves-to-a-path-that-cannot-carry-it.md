# A QUIC connection moves to a path that cannot carry it

**Found by** [a model's reading of the QUIC server](../quic-gate.md) against its RFCs.

**How it showed.** In tests, a connection settled on a path that dropped every datagram of 1,200 bytes, and a remote client's packet from a loopback address drew a challenge there.

**Cause.** A move begins with a small packet, so the threefold limit allows only a small challenge. Its answer counted as full proof. No address was refused.

**Fix.** The answer to a small challenge lifts the limit, and draws a padded one with new data. The connection moves when that is answered. Packets from loopback are dropped unless the connection is on loopback.

**Tests.** `TestAConnectionDoesNotStayOnAPathThatCarriesOnlySmallPackets` and `TestARemoteClientCannotMoveToLoopback`, in `transport/quic/state`. The tests' client now answers a challenge that its own answer draws.

**Cost.** A client that a NAT has moved waits two round trips for its media, where it waited one. Moving first and closing if the proof failed would save that, but would end a connection whose line dropped out just after a move.
