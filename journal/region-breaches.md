# The breaches of the region's runs G, H and J

[region.md](region.md) has the runs. This goes by the first breach of each kind that each of the 96 recorders kept.

| Run | Breaches | What the records show |
|---|---|---|
| G | 270 of P2 at the sources' death | All at two relays, r0-0 and r0-2. The death came early in a staggered group, whose end then met the aligned channels' burst and waited 1 s behind it. Stock viewers of aligned channels were at that burst's end. |
| G | 34 skips with no fault | At three relays, in two bursts that ran over 1 s late |
| G | 3 of P2 and 1 of P4 at the edge's pause | The successor refused a viewer, which then asked nobody for 5 s |
| H | 193 skips at the edge's drain, and 10 at the gateway's | Nearly all on QUIC, whose group was lost at the draining relay's full port. Viewers asked their next relay 3 s after the drain began, when it was stale. Some stock viewers missed the close, and waited 7 to 11 s. |
| H | 1,065 of P2 and 919 of P4, blamed on the gateway's faults | Nearly all 10 to 35 s after any fault, at two relays, r0-3 and r0-5, whose groups had been coming later and later. Four fifths were stock viewers, who cannot leave. |
| H | 161 skips at the gateway's crash | No breach, and the judge's error: it owed stock viewers a group that was not yet due when their relay died. It no longer does. |
| H, J | P3 | [Ends that waited in TCP](bugs/dropping-port-delivers-old-groups.md) |
