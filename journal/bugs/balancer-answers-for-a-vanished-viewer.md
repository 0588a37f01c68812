# Behind a balancer, a viewer is still locked out by its own dead connection

**Found by** an independent test of the operator's tools.

**How it showed.** A viewer with one seat watches through HAProxy, and its connection goes silent, as when its address changes. It dials again and gets `limit`, for over 100 s at 300 kbit/s. At 3 Mbit/s its picture is gone for 19 s.
With no balancer, or no limit on seats, it is gone for 5 s.

**Cause.** The [roll call](vanished-viewer-keeps-its-seat.md) took a rise in `Progress().Answered` for a sign of life. On TCP that counts acknowledged bytes, and the balancer acknowledges them until its buffers are full.

**Fix.** Only the viewer's own answer is a sign of life. Acknowledgements earn a second wait of 1.5 s, since a live viewer's ping may be behind a group in the balancer's buffers. A holder whose ping is then still behind bytes that the relay sent earlier, on a line that moves, keeps its seat as before.

**Tests.** `TestAViewerThatHasVanishedBehindABalancerGivesUpItsTokensSeat` and `TestAViewerOnASlowLineKeepsItsTokensSeat`, in `internal/session/viewer`. Through HAProxy at 300 kbit/s the picture was gone for 8.4 s, in one run.

**Cost.** A holder that is over 3 s behind in a balancer's buffers or its own, and sends nothing meanwhile, loses its seat if somebody else asks with its token just then. Nothing that reaches the relay tells it from one that has gone.
