# A switch that `prefer` causes is reported as a take

**Found by** an independent test of the operator's tools.

**How it shows.** Add `prefer: backup`. The events say that the source was taken.

**Cause.** A route did not say who had put it first.

**Fix.** It does, and such a switch is reported as a failback.

**Test.** `TestOnlyAnOperatorsMoveIsReportedAsATake` in `internal/core`.
