# An empty relay beside a large one admits nobody

**Found by** an independent recorded check.

**How it shows.** An edge of 10 Mbit/s is empty. Its neighbour, of 100 Mbit/s, has 42 viewers of 200 kbit/s. Five viewers who list only the small edge never play (P4). With 60 at the neighbour, all five do.

**Cause.** `Room.Reserve` falls back to half the port only if the neighbour needs over 1.125 ports. From about 0.95 up to that, it keeps the whole port.

**Open.** `TestASmallRelayBesideALargeOneAdmitsSomebody` in `internal/core/room` is expected to fail.
