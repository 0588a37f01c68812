# A late or slow source without timestamps is served over the budget (open)

**Found by** the check of the promises from outside. The last release has both cases.

**How it shows.**
- A lone undeclared lite-04 source sends each group at once, and falls 5 s behind. In about one run in ten its groups are delivered 5 s old: `go test ./test/promises -faults -run 'TestPromises/^odd-late-for-good-alone$'`.
- A lite-04 source of single frames slows while its standby is away. Groups come 63 to 129 ms over the budget.

**Cause.** Not traced, and no fix has been tried. Neither has a marked test yet.
