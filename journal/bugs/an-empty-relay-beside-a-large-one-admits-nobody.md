# An empty relay beside a large one admits nobody

**Found by** an independent recorded check.

**How it showed.** An edge of 10 Mbit/s is empty. Its neighbour, of 100 Mbit/s, has 42 viewers of 200 kbit/s. Five viewers who list only the small edge never play (P4). With 60 at the neighbour, all five do.

**Cause.** `Room.Reserve` falls back to half the port only if the neighbour needs over 1.125 ports. From about 0.95 up to that, it keeps the whole port.

**Fix.** For a neighbour whose port is much larger than all the others' together, a relay keeps half of its own at most (`site/reserve.go`).
The need alone can't decide that: a twin that movers have filled needs as much, and its site really is full.

**Cost.** A small relay's viewers can take room that would have held the large one's.

**Tests.** `TestASmallRelayBesideALargeOneAdmitsSomebody` and `TestARelayKeepsAllItsRoomForATwinThatMoversHaveFilled`, in `internal/core/room`.
