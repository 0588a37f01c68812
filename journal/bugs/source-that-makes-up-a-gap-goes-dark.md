# A source that makes up a gap, or catches up, went dark

**Found by** a tester who read a fix for [late sources whose groups get shorter](uneven-groups-without-timestamps-hide-lateness.md), which caused it, and by the check of the promises from outside. It was never released.

**How it showed.** Every fifth keyframe of an undeclared source came 0.4 to 1.6 s late, and its group ended when the next was due. On lite-04, viewers were twice dark for 10 s in under a minute.
A lite-04 standby that stayed 0.5 s behind was dated 100 ms older with each group. A lone source that had slowed stayed dark after its backlog, in about one run in four.

**Cause.** A source that was late by its numbers gained nothing from a group with fewer frames, so the gaps added up. The same rule took away the allowance for drift from groups that were full.

**Fix.** That fix was undone. Narrowing it to short groups of a source that is a period late cured the first two cases, and not the third.

**Tests.** `TestASourceThatMakesUpForALateKeyframePlaysOn`, `TestASourceWithoutTimestampsThatStaysLateIsNotDatedEverOlder` and `TestASourceThatCatchesUpByDroppingFramesIsOnTimeAgain` in `internal/core`.
The third case is `TestPromises/last-source-slows` and `odd-last-source-lags`, with `-faults -seed 92417`.

**Cost.** The older bug is back. It needs a source that is late and has uneven groups, where this needed no fault.
