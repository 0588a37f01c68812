# QUIC fails where the MTU is small, or shrinks

**Found by** an independent test of the transports.

**How it showed.** With an MTU of 1,280 the Go library never connected. When a path's MTU fell to 1,400, a source's viewers lost a group, and a viewer skipped two or three.

**Cause.** quic-go begins with datagrams of 1,280 bytes, and its search for a larger size never goes back. Our server needed three rounds of timeouts to notice, and took all those losses for congestion.

**Fix.** Clients send at most 1,232 bytes, and don't search. The server's probes after a timeout are small. If one arrives where a whole flight of large packets did not, it falls back at once, and tries the old size again.

**Test.** `TestAClientsDatagramsFitAnyPath` (internal/transport) and `TestGroupsKeepTimeWhenThePathNarrows` (internal/transport/quic/server).

**Cost.** A source on QUIC sends 18% more packets. After an outage, the server sends small packets for a round trip.

**Tried, and left.** Restoring the rate after the three rounds still lost one group, and so did making the rounds shorter.
