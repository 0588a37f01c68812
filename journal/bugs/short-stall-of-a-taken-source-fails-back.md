# Under manual failback, viewers return by themselves to a taken source that stalled

**Found by** an independent test of the operator's tools.

**How it shows.** Take the main source, and pause its publisher for 2.5 s. Every edge fails over, and returns 14 s later.

**Cause.** A health record showed a stall only after 5 s, and edges did not overrule a take.

**Fix.** Under manual failback the ingress also records a group that is 450 ms late, which is what edges count as a failure.

**Test.** `TestAShortStallOfTheTakenSourceLastsUnderManualFailback` and `TestAStallJustAfterATakeLastsToo` in `internal/core`.

**Cost.** Each such stall sends two more health records.

The same fix covers a source on QUIC that crashes and is back in 2 s (`TestASourceThatIsBackBeforeItsCrashShowedHasLostItsPlace`).
