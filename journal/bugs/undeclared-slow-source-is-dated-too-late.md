# An undeclared source that stalls as its frame rate rises has a group dated too late (open)

**Found by** a tester who read the fix for [frame rates](change-of-frame-rate-misdates-groups.md), in one of 400 random runs in virtual time. It shows before that fix too.

**How it shows.** A lone source declares nothing, and goes from one picture in 2 s to five a second. It stalls for 2.7 s in the first group at the new rate. That group is dated 0.8 s too late, of which
the allowance for an unseen source makes up 0.5 s. A slow reader could get it 0.3 s over its budget.

**Cause.** Not traced. The source was not seen to be late before the change, so [the fix for late sources](late-source-that-raises-its-frame-rate-looks-younger.md) does not apply.

**Test.** `TestAnUndeclaredSourceThatStallsAsItsFrameRateRisesKeepsItsDates` in `internal/core`, expected to fail.

**Tried.** Nothing yet.
