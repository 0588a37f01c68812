# A stock viewer with a long budget has no signal for 20 s when its line collapses

**Found by** a review of viewers' sessions and the transports.

**How it showed.** The budget was 20 s, and the line fell to a tenth of the bitrate. `unavailable` came 20 to 22 s after the last group.

**Cause.** The turn waited in a write until the group's deadline, and only a turn can signal.

**Fix.** Such a write ends 8.5 s after the last group, unless it has had less than 4 s or a period. On TCP the signal also waits behind what was written, so the group goes in eighths,
two at a time, and no part is added that would outlast that limit (`viewer/longbudget.go`). The signal then came after 6.8 s on TLS and under 9 s on QUIC.

**Tests.** `TestALongBudgetDoesNotPutOffTheSignalForALineThatCollapses`, in `internal/session/send`. `TestALongBudgetCarriesAStockViewerOverAStallOfItsLine` is ordinary use.

**Cost.** A stock viewer on TCP with a budget over about 8.5 s takes eight writes and pings a group, and about four round trips. A stall of its line of over 6 s ends in `unavailable`, as P4 asks.

**What failed.** On TLS, ending the write alone gave 14.7 s, since the buffers were full. Confirming parts once one had been held up gave 10.4 s, and keeping two parts in flight to the end 11.6 s.
