# A relay blames the viewer's line for its own drops

**Found by** `TestARelayWhoseHostSlowsDownHarmsNobody`, whose case `68-in-12s` went from at most 5 breaches of P4 to between 6 and 9.

**How it showed.** Stock viewers on TLS were told `unavailable` 5.6 s after their last group, asked again, and played at once. No signal was late: each was needless.

**Cause.** The machine dropped packets for four seconds, which cost those viewers two groups in a row. That is when a relay says that a line is too slow, unless it was starved, paused or stormed itself.
Its own transmit queue's overflow was not on that list. It seems to be no regression: the count follows which packets are dropped, and adding only a trace to the build changed it from 6 to 8. The commits were not bisected.

**Fix.** An overflow since the viewer's last group counts too (`cursor/signal.go`). Two seeds of that case then had no breach of P4. With 30% of stock viewers, seeds 1 to 3 went from 1, 22 and 7 to 3, 1 and 1.

**Test.** `TestARelayWhoseMachineDropsPacketsIsSlowToBlameTheViewersLine`, in `internal/session/send`. The wider mark of that case is gone.

**Cost.** After an overflow, a viewer whose line really is too slow is told after about 8 s, not 6.
