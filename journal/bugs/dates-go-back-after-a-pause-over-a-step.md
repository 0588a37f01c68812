# HLS dates leapt ahead and went back after a pause over a step

**Found by** the independent recorded check.

**How it showed.** A publisher was paused for 9 s while its feed's timestamps stepped. Dates leapt 5.6 s, and then went back. A radio pair's first dates did the like as it started.

**Cause.** Groups that had been held back together were dated by their own arrivals, and passed for a feed that keeps pace. And a step in the first 0.5 s of a backlog was taken for a sender's restart, so the pause was added to the times, which then ran ahead of the clock.

**Fix.** All that leaves the hold together is dated by the promptest of it. After a step with a pause the input waits 0.2 s, and what it then gains is taken out of the pause again.

**Tests.** `TestDatesRiseThroughAPauseOverAStep`, seeded, in `test/feeds`. It failed in 5 of 24 stories before, and in 2 after the first fix alone. The radio pair has only been run on real processes.

**Cost.** The first pictures after a sender's restart go out 0.2 s later.
