# Viewers who start in the past make the others skip

**Found by** a review of viewers' sessions and the transports.

**How it showed.** On a port that was 70% full, two viewers with a 30 s budget kept asking to start 13 groups back. With no fault, over 40 of the 90 others skipped.

**Cause.** A seat pays for one group a period. A backlog was queued as if it were the live group, and in a mover's early slot.

**Fix.** A group older than the default budget goes behind every live one, for up to 4 s. So a backlog takes idle time, and otherwise less than its seat.

**Test.** `TestARewindingSessionCostsOthersNothing`, in `internal/session/send`.

**Cost.** On a busy relay a viewer with a long budget catches up more slowly.
