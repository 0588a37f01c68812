# Captions that only a standby with its own count has are lost

**Found by** an independent test of the fixes. It was never released.

**How it showed.** Both sources sent the same captions, and the standby counted one higher. Viewers got none of the nine that the main source left out.

**Cause.** Only a source that counted as the lead does could fill a gap, since the standby's number for the missing caption was the lead's for the next.

**Fix.** Two different captions that both have sent show how far apart the counts are. The standby's then fill the lead's gaps, under the lead's numbers.

**Test.** `TestAStandbyThatCountsOtherwiseSuppliesWhatTheLeadLeavesOut` in `internal/core`.

**Cost.** An edge hashes up to eight more events for each that comes, and more while a pair's differ.

**What no rule can tell.** Before two have been shared, the standby's caption 11 arrives just as another wording of the lead's 11 would, so it can still be lost.
