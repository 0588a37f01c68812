# HLS players' bursts make a relay's other viewers freeze at a failover

**Found by** a reading of the code, and then shown with real processes.

**How it showed.** An edge had `egress: 100Mbit/s`, behind a token bucket of that rate. It served 36 library viewers and 36 HLS players, of 1 Mbit/s each, and the library viewers' source stalled.
In six runs of eight, 1 to 7 of them froze, and up to 4 skipped. In five the edge had cut its pace to under 60 Mbit/s before the fault. With no players nobody was harmed.

**Cause.** Each segment was written at once, beside sends that were paced to the whole port. The queue overflowed, and the probes took that for a slower port.

**Fix.** Segments wait in line until the port has carried all that it was given (`Room.PacePlayer`). No other send waits for them. In six runs nobody froze or skipped, and the pace stayed at 95 Mbit/s.

**Cost.** The median segment took 53 ms in place of 20, where players asked at scattered times. Where they asked together it took about 0.4 s, as before.
A segment waits 1 s at most, or half its length, so that no client can starve the players. Those of an overfull port are then sent unpaced.

**Test.** `TestSegmentsGetTheTimeThatOtherViewersLeave`, in `internal/session/admit`.
