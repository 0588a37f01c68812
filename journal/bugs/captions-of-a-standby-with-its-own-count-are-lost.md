# Captions that only a standby with its own count has are lost

**Found by** an independent test of the fixes. It was never released.

**How it showed.** Both sources sent the same captions, and the standby counted one higher. Viewers got none of the nine that the main source left out.

**Cause.** Only a source that counted as the lead does could fill a gap, since the standby's number for the missing caption was the lead's for the next.

**Fix.** At first the edge learnt how far apart the counts were. Now it pairs events by time and content; see [the design](../events-by-content.md). The standby's fill the lead's gaps, under the lead's numbers.

**Test.** `TestAStandbyThatCountsOtherwiseSuppliesWhatTheLeadLeavesOut` in `internal/core`.

**What no rule can tell.** Until the two have sent one event in common, a standby's caption under a number that the lead has passed looks like a late copy. It waits for that, and is lost if it goes stale first.
Both sides have marked tests in `internal/core/open_captions_test.go`. The other is a standby that words its captions otherwise and sends them 2 s late: in 13 of 20 seeds a caption came twice, and in some of those the next was lost.
