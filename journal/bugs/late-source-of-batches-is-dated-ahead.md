# A late source of batches is dated ahead of a punctual one (open)

**Found by** a sweep of the simulator, with mixed seed 924006429.

**How it shows.** An undeclared source sends both frames of each 2 s group at once, and is 6.6 s late for good. Some 35 s later its dates begin to advance by only 1 s a group.
They overtake those of the punctual standby, whose groups then look stale and are skipped.

**Cause.** Not known, and no fix has been tried. The dates come from its ingress.

**Test.** `TestALateSourceOfBatchesIsNotDatedAheadOfAPunctualOne` in `internal/check/sim`, marked as expected to fail.
