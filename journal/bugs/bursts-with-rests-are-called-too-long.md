# Short bursts with rests between were called too long

**Found by** a tester of the core, with no fault. The last release has it too.

**How it showed.** An undeclared track sent five frames in 0.5 s about every 5 s, as talkback or word-by-word captions do. From the third group, viewers with the default budget were told again and again that groups last 4.6 s, which ends a browser's watch.

**Cause.** The edge compared the budget with the time from one group's start to the next.

**Fix.** Groups are not too long while those that are being delivered fill under half of that time (`restsBetween` in `splice/condition.go`).

**Tests.** `TestBurstsWithRestsBetweenAreNotTooLong`, and its control `TestBurstsThatGrowToFillTheirTimeAreTooLong`, in `internal/core`.

**Cost.** If such groups grow to fill their time, `too long` comes up to two periods after the last delivery. Their ages still count a frame as a fifth of the period in that example, and so err towards older by up to 0.9 s.
