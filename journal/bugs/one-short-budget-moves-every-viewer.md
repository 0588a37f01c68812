# One viewer's short budget moves every viewer to a flapping or dearer source

**Found by** a tester who read the fix for [short budgets](short-budget-stays-on-a-source-that-trails.md). It was never in a release.

**How it showed.** Three viewers with the default budget watched 2 s groups at one edge, two of them on lines of 2.5 times the bitrate or less. A fourth had a short budget.

| Case | With the fourth viewer | Without it, or with the fix |
|---|---|---|
| The standby trails by 0.6 s, main stalls six times, and the budget is 2.5 s | 10 switches, and both narrow lines skip a group | 1 switch, and no skip |
| Main trails by 0.45 s, and a viewer with 2.4 s comes and goes, with no fault | 4 switches, and gaps of up to 3.15 s | none |
| The standby trails by 0.3 s, and the budget is 2.3 s | `no_standby` | no risk |

A viewer that asked for 1 ms, which no source can meet, also hid every other viewer's budget from the splicer.

**Cause.** The splicer went by the shortest budget of all. For that it skipped the hold that keeps viewers off a flapping source, and cut the open group.

**Fix.** A budget below the default counts only as the longest among the track's viewers, or as the default if that is less. So a short budget moves a track only when no viewer can use the active source.

**Test.** `TestTheCoreIsToldOfAShortBudgetOnlyIfNoViewerHasALongerOne` in `internal/session/fanout`.

**Cost.** [A short budget among longer ones](short-budget-among-longer-ones-stays-dark.md) is served no better than in the last release.
