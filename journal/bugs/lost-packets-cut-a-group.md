# Lost packets cut a group, with no fault (open)

**Found by** the first sweep with lossy links: 9 of 2,000 seeds of `bench/sim -lossy -first 1130000000` at ae1f77f5, and about as many since. It has not been run on real processes.

**How it shows.** On links that lose 1 to 5% of frames, the source changes in the middle of a group, with no fault. The judge calls that a breach of P5. Only viewers of early frames see the cut.

**Cause.** Not traced. In the model a packet that is lost twice waits 200 ms for a timeout, which is longer than a silent source's grace if it comes at a group's end.

**Test.** `TestLostPacketsCutNoGroup` in `internal/check/sim`, marked as expected to fail. Any change to the messages moves the losses, so it may pass.

**Not tried.** A grace that grows with the longest gap that a route has shown lately. It would slow every silent failover on such a path.
