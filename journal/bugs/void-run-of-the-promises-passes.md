# `go test` passes when a run of test/promises is void

**Found by** a review of the project's own checks.

**How it showed.** A run whose only breaches were near a hiccup of the recorder was skipped, which passes. A viewer could be dark for the rest of a run, and a hiccup of 0.1 s at the start made that void.

**Cause.** One outage was one finding, judged at its first moment; and a void run was skipped even in a full check.

**Fix.** A void finding hides nothing after it: each later group, the rest of a silence and later reports of health are judged on their own. With `-faults` a void run fails.

**Test.** `TestAHiccupExcusesOnlyWhatHappensNearIt` and `TestAVoidRunFailsAFullCheck` (test/promises).

**Cost.** A full check needs a quiet machine.

**Tried, and left.** The short set still skips a run whose breaches all lie within 4 s after a hiccup, or 1 s before one. It shares its machine with every other test, so failing there would be by chance.
