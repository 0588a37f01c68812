# Behind a balancer, a viewer is still locked out by its own dead connection

**Found by** an independent test of the operator's tools.

**Open.**

**How it shows.** A viewer with one seat watches through HAProxy, and its connection goes silent, as when its address changes. It dials again and gets `limit`, for over 100 s at 300 kbit/s. At 3 Mbit/s its picture is gone for 19 s.
With no balancer, or no limit on seats, it is gone for 5 s.

**Cause.** The [roll call](vanished-viewer-keeps-its-seat.md) takes a rise in `Progress().Answered` for a sign of life. On TCP that counts acknowledged bytes, and the balancer acknowledges them until its buffers are full.

**Test.** `TestAViewerThatHasVanishedBehindABalancerGivesUpItsTokensSeat`, in `internal/session/viewer`, is expected to fail.
