# A source of many channels never catches up on TLS

**Found by** the developer who was fixing a related bug.

**How it showed.** One session sent 10,000 groups a second, for 1,024 channels. After a backlog it fell to about 500, and stayed there. QUIC recovered.

**Cause.** Writers on a QMux session take turns, and each turn woke all of them. With a thousand in the queue, a write took 900 wake-ups, which kept the queue full.
The relay's own sessions and the Go library share that code.

**Fix.** Each stream waits by itself, and a turn wakes only the next. The same source then sent 152,000 groups in 16 s, as on QUIC, where it had sent 11,700.

**Test.** `TestAWriteCostsNoMoreForThoseQueuedBehindIt` in `transport/qmux`.

**Cost.** 56 bytes a stream.
