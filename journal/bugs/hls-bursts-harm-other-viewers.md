# HLS players' bursts make a relay's other viewers freeze at a failover

**Found by** a reading of the code, and then shown with real processes.

**How it shows.** An edge had `egress: 100Mbit/s`, behind a token bucket of that rate. It served 36 library viewers and 36 HLS players, of 1 Mbit/s each, and the library viewers' source stalled.
In six runs of eight, 1 to 7 of them froze, and up to 4 skipped. In five the edge had cut its pace to under 60 Mbit/s before the fault. With no players nobody was harmed.

**Cause.** Each segment is written at once, beside sends that are paced to the whole port. The queue overflows, and the probes take that for a slower port.

**Tried, and undone.** Segments waited in line, for 1 s at most, until the port had carried all that it was given. In six runs nobody froze or skipped, and the pace stayed at 95 Mbit/s. The median segment took 53 ms in place of 20.
But a segment was booked before it was written. One client that asked 40 times a second and read nothing made everybody's take 1.07 s in place of 0.08, and ffmpeg fell 6 s behind in 40.

**Fix.** Media waits in [the one queue](../one-queue.md#hls), and is booked 5 ms of the port at a time, as the last piece has been written. A client that reads nothing stops at its socket's 128 KB.
Beside one that asked 40 times a second and read nothing, a segment of 756 KB took 76 ms at the median, against 68 ms alone, on a port of 100 Mbit/s.

**Tests.** `TestDrillsWithHLSViewers/rush`, in `internal/check/world`, whose players join within 0.2 s and so ask together, and `TestHLSClientsThatAskWithoutEndGetWhatIsLeftOfThePort`.
