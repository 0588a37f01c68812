# Single frames without timestamps are dark for up to 20 s after their source reconnects (open if it had sent only a backlog)

**Found by** a tester of the core, once, on busy cores: a lite-04 track of ten frames a second was dark for 13 s. That run left no record, so this is the cause that a search for its symptom found.

**How it showed.** In virtual time, 134 of 1,500 runs with random jitter, one early stall and a reconnect to the same relay lost groups of a punctual source.

**Cause.** An ingress tells how late such a source has come back by the mean time between its groups. That mean left out a silence, but took in the backlog after it, as long as the pace was not yet known.
It was then far too short, and the source seemed late by much of the time that it had been away. The last release has the same mean.

**Fix.** The mean leaves out groups that come at once after a silence, and starts again after a backlog that opens the subscription (`guess/debt.go`). One of the 1,500 runs still fails.

**Test.** `TestAnEarlyBacklogOfSingleFramesDoesNotMakeTheirSourceLateWhenItReturns`, which also has the source come back late.

**Cost.** After an opening backlog, the pace is known 20 groups later.

**Still open, not reached.** That source had sent next to nothing but one backlog before it left, so it had shown no pace, and freshness wins.
Its groups after the return would show one, by which the debt could be worked out again. `TestSingleFramesThatHaveOnlyComeAsABacklogAreNotLateWhenTheyReturn` is marked as expected to fail.

**Tried.** Leaving out every burst after a silence: sound that comes in long batches was then never seen to, and was misdated by up to 10 s.

**Since each track has [one clock](../one-clock.md).** With media time, what is marked above passes in `TestWithMediaTime`. It stays open only for a track with no clock, which a secured mesh refuses.

**Groups of two frames, also open.** In seed 6100076946 with `-sources mixed`, such a source reconnects four times in 15 s, and a group that it then sends on time is lost. The cause was not traced.
With media time or a line-up, all of 50 variations pass. `TestASourceWithNoClockPlaysAtOnceAfterManyReconnects` in `internal/check/sim` is marked as expected to fail.

**Tried.** No [removal of one branch](../unavoidable-breaches.md#removing-a-guess) of the guess mends what is open without breaking another test.
