# HLS players' bursts make a relay's other viewers freeze at a failover (open)

**Found by** a reading of the code, and then shown with real processes.

**How it showed.** An edge had `egress: 100Mbit/s`, behind a token bucket of that rate. It served 36 library viewers and 36 HLS players, of 1 Mbit/s each, and the library viewers' source stalled.
In six runs of eight, 1 to 7 of them froze, and up to 4 skipped. In five the edge had cut its pace to under 60 Mbit/s before the fault. With no players nobody was harmed.

**Cause.** Each segment was written at once, beside sends that were paced to the whole port. The queue overflowed, and the probes took that for a slower port.

**Tried.** Segments waited in line until the port had carried all that it was given, and no other send waited for them. In six runs nobody froze or skipped, and the pace stayed at 95 Mbit/s.

The median segment took 53 ms in place of 20, where players asked at scattered times. Where they asked together it took about 0.4 s, as before.
A segment waited 1 s at most, or half its length.

**Undone.** One client's unread requests [booked the line](seats-let-hls-players-overfill-a-relay.md), and delayed everybody's segments by 1 s.

**Test.** None. The virtual network has no HLS players.
