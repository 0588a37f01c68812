# A viewer with a short budget stays dark on a source that trails, and no risk is shown

**Found by** a tester of the operator's tools.

**How it showed.** Groups lasted 2 s, the budget was 2.5 s, and the standby trailed by 0.6 s. After the main source crashed and came back, the viewer waited another 13 to 17 s.
Before the crash, `hitless status` showed no risk, though the standby was of no use. That was also so with 3 s groups, a lag of 1.2 s and the default budget.

**Cause.** The viewers' side raised every budget to the default before the splicer saw it, so the splicer returned to main only after a hold and a trial. Status compared lags with a fixed 1.5 s.

**Fix.** The splicer is told the shortest budget, [as far as that harms no other viewer](one-short-budget-moves-every-viewer.md). A source is too late if its groups miss that only because it trails another. If the active one is, and another works and would meet the budget,
that one carries at once and takes over with its first whole group. No failback goes to a source that is within 100 ms of being too late. A standby that is too late does not count against `no_standby`, and status names it.
Links are still told no budget below the default, so they shed nothing more for the others.

**Test.** Those in `internal/core/short_budgets_test.go`, and `TestTheCoreIsToldOfAShortBudgetOnlyIfNoViewerHasALongerOne` in `internal/session/fanout`.

**Cost.** Such viewers can move the track to a dearer source, or back to one that has flapped, and the group that is open then is sent again.
The risk shows only at their relays.
