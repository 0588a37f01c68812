# A late standby took its jitter for drift

**Found by** an independent test of [following a partner's clock](../following-a-partners-clock.md), which caused it. It was never released.

**How it showed.** An unlocked standby was 3 s late, give or take 80 ms. Within minutes it moved its numbers up, and a failover repeated up to 2 s.

**Cause.** Each rise in its delay counted as a slow clock, and each fall as less lateness.

**Fix.** Once a source is over 0.5 s late, only a delay beyond any so far counts as a slow clock.

**Tried, by reasoning.** To count none while it is late would stop a source whose line is slower for good from following. To go by the greatest delay at any lateness would do so after every stall.

**Test.** `TestJitterWearsNoLatenessAwayAndHidesNoDrift` in `internal/clients/grouping`.
