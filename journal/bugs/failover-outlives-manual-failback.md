# A failover outlives manual failback

**Found by** an independent test of the operator's tools.

**How it shows.** Fail over under `failback: manual`, and change the line-up to `auto`. Viewers stay on the backup.

**Cause.** The failover was kept as a take, which nothing ended.

**Fix.** A failure counts only while failback is manual, and its ingress withdraws it when that ends. A take that an older relay wrote counts only then too.

**Test.** `TestAFailoverDoesNotOutliveManualFailback` in `internal/core`.
