# The status hides a take between programmes

**Found by** an independent test that ran a secured station from the manual.

**How it showed.** After both sources had finished, `hitless status` showed no take, and the next programme went out from the backup. No alert told of a
forgotten take.

**Cause.** A take was shown only as part of a channel that had a source or a viewer.

**Fix.** A standing take or manual failover keeps its channel listed, ahead of those that are merely watched. `hitless_take_timestamp_seconds` has each take,
and `HitlessTakeStanding` fires after six hours. A listed channel whose sources have finished says `ended`, and raises no `missing_source` unless the line-up
names it exactly. Each status now copies the takes under the router's lock.

**Test.** internal/daemon/admin/between_test.go, and a case in packaging/alerts_test.yaml.
