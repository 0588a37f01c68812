# A listed cache's dial is reset after a pause

**Found by** an independent test of overload, from reading the code. It was not shown with a real cache.

**Cause.** In a crowd a relay resets dials that have waited 1.5 s to be accepted, since their players have dialled again. It spared balancers, sources and peers, but not `caches`, whose one dial may be for many players.

**Fix.** It spares those too.

**Test.** transport `TestDialsThatAPauseHasPiledUpAreResetOnlyInACrowd/cache`. It runs in real time, since the kernel says how long a dial has waited.

**Cost.** A dial that a cache has given up takes a handshake's turn.
