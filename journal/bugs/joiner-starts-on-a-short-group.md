# A joiner starts on a short group that the standby has whole

**Found by** the sweep with mixed sources, at seed 7200087990.

**How it showed.** A source truncated its first group after a stall, and a viewer who had just joined got it.

**Cause.** The edge waited for the standby's copy. It had meanwhile told that route to skip its cache, so it could not start there, and with nothing left to wait for it took the short one.

**Fix.** A joiner never starts on a flagged group of which another source has more.

**Test.** `TestASourceWithNoClockThatCutsAGroupJustAfterAStallIsPassedOver` in `internal/check/sim`.

**Cost.** That joiner may start a group later.
