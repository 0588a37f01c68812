# A late source of batches is dated ahead of a punctual one

**Found by** a sweep of the simulator, with mixed seed 924006429. The last release passes it.

**How it showed.** An undeclared source sent both frames of each 2 s group at once, and was 6.6 s late for good. Some 35 s later its dates began to advance by only 1 s a group.
They overtook those of the punctual standby, whose groups then looked stale and were skipped.

**Cause.** After 20 s at a steady pace, the ingress takes a group's first frame to be on time. That frame had waited for its batch, so the second seemed to come 1 s early, and was
taken for a jump in the timestamps. The next group then seemed to step back, which set the same trap again, until the period was 1 s.

**Fix.** That frame doesn't count as one that came at the live edge, so the rest of its batch may correct the clock (`begin` in `guess/clock.go`).

**Test.** `TestALateSourceOfBatchesIsNotDatedAheadOfAPunctualOne` in `internal/check/sim`. Of 300 scenarios near it, 291 failed and none does.

**Cost.** A real jump of under 10 s just after that one frame dates its group too early.
