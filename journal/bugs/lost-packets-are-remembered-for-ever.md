# A client that acknowledges only some packets grows a relay's memory without end

**Found by** an independent test of the transports.

**How it showed.** Twelve connections with no token grew the heap by 32 MiB a minute.

**Cause.** Congestion control forgot a packet only when a later one was acknowledged, and never when it was lost.

**Fix.** A loss forgets the earlier packets too. The records of packets in flight are charged to the connection once there are over 192, and an idle sender gives their room back.

**Test.** `TestPacketsThatAreAllLostAreForgotten` (internal/transport/bbr).

**Cost.** None that is known.
