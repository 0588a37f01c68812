# An edge forgot the lead of a source that had gone (open in part)

**Found by** a review of the breaches that the documents called unavoidable, and by seed 9100001377 of `-narrow`.

**How it showed.** Both showed from 20 s after one source of a pair had died.

- The two had been level. The survivor's groups were dropped once they were 1.5 s late, so a source of whole groups behind a narrow link was dark for good.
- The survivor had trailed by 0.45 s. A viewer with a budget of 2.6 s got groups 2.7 s old.

**Cause.** The dead source's count expired, and the lead that the edge had measured went with it. In its place came a doubt of 0.5 s, of which a short budget is spared some.

**Fix.** A count that expires leaves its lead with those that were seen beside it (`bequeath` in `dating/skew.go`). There is then no doubt, and the lead counts in full against every budget. That ends if either source starts a new life.

**Tests.** `TestASurvivorsLateGroupsAreServedIfTheyAreWithinTheBudget` and `TestAShortBudgetHoldsLongAfterTheEarlierSourceHasGone` in `internal/core`.

**Cost.** A viewer whose budget is less than a group and that lead now stays `unavailable`. It used to be served stale groups after 20 s.

**Still open.** It takes some edge that watched both, and sources with periods and timestamps. Those cases of both tests are marked in which no edge did.
No relay can decide them: a survivor that was level and one that trailed by 0.5 s send the same, and a group that is 1.7 s late must be served in one history and dropped in the other.

**Tried, and undone.** An edge that comes after another has watched could be told through the ingress. Edges already tell it when its source has no lag, so it passed that on for 17 s, and later edges held nothing back.
But an edge says the same of a source whose partner had fallen behind before it looked. Groups were then served 4.12 s old, which `TestASourceThatFellBehindUnwatchedMayHaveBeenTheEarlier` now guards.

**Fixed for an edge that comes later.** Requests and reports have a flag, *measured*, in protocol 6. An edge sets it once both sources of a pair have kept time side by side, and the ingress has echoed all the lag that it sees.
The ingress passes it on for that life of its source, until 17 s after the last edge has said so. It stops at once if the source's dates slip, or if the only edges that compare the two withhold the flag.
An edge that hears only that source then holds nothing back, and counts the lag in full (`toldOfLead` in `dating/skew.go`). With declared periods it sets the flag in turn, so the lead is kept for as long as anybody watches.
`TestAnEdgeThatHeardOnlyTheSurvivorIsToldItsLag` has both symptoms. The cost is a request and a report more for each feed as it starts. A relay of version 5 on the path drops the flag, which leaves the old doubt.

A first form did not wait for the echo. A standby that changed ingress just before its partner died was then served 4.23 s old, in one crowded seed of 1,500 (`standby-moves-as-the-earlier-source-dies.yaml`).

What is left needs a pair that no edge watched, or a survivor that has since reconnected or gone unwatched. Routing's records of health can't stand in: each count in them may be out by 200 ms, and the lead is at most 500.
