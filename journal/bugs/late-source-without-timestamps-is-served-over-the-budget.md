# A late or slow source without timestamps is served over the budget (partly open)

**Found by** the check of the promises from outside. The last release has both cases.

**How it showed.** A lone undeclared lite-04 source sent each group at once, and fell 5 s behind. In about one run in ten its groups were delivered 5 s old: `go test ./test/promises -faults -run 'TestPromises/^odd-late-for-good-alone$'`.

**Cause.** The few milliseconds that such a group takes to read are uneven, so the track can need five groups or more to be steady. Until then a silence is owed (`guess/early.go`).
Each group was taken to need a period to arrive, so one that came at once paid off a period. And of two turns, the stall's own could be taken for the period.

**Fix.** A group needs a period less its source's rest. Of two turns, the shorter counts.

**Test.** `TestALateSourceOfWholeGroupsIsNotServedStale` in `internal/core`. Of 1,500 seeds none fails, where over half did.

**Still open.** A lite-04 source of single frames slows while its standby is away. Groups come 63 to 129 ms over the budget.
