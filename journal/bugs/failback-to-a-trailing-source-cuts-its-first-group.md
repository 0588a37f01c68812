# A failback to a source that trails cuts its first group, again and again

**Found by** a sweep with `-budget 2800ms`, in 9 seeds of 700. Under the default budget it takes groups of about 3.2 s, which are too long for P2 anyway.

**How it showed.** The cheaper source trailed by 450 ms. Each failback opened its group, cut it two frames short, and delivered the other source's, with no fault (P5). Only viewers of early frames saw that.

**Cause.** Near the end of the budget a route counts as late, unless its group is not yet due and will still be fresh. That excuse came after the rule that a route which has supplied nothing gets no grace.

**Fix.** The excuse comes first (`keepsGroup` in `splice/verdict.go`). All nine seeds pass.

**Test.** The saved scenario `trailing-source-keeps-its-first-group`.

## Viewers never leave such a source

**How it showed.** In seeds 9400000002 and 9400000582 of that sweep, viewers stayed on a standby that trailed by 0.4 s, long after the cheaper source was back. The edge carried both for good, and in one seed held 49 feeds where it needed 18.

**Cause.** The same lateness, at the end of every group, called off the other source's trial and began a search for detours.

**Fix.** It does neither (`hedge` in `splice/hedge.go`). The standby is still asked, since a stall there would leave no time. Of 700 fresh seeds with `-budget 2800ms`, none fails where one did. They have 789 changes of source in place of 778, and the p99 of a gray fault's hit rose from 280 to 295 ms.

**Tests.** The saved scenarios `short-budget-fails-back-from-a-trailing-standby` and `short-budget-fails-back-after-a-slow-spell`.

## At a cold edge

In seed 9700000403 of `-budget 2800ms -crowded`, a new track starts on a source that trails by 0.49 s, and its second group is cut for the other's.
A new route's delay is taken to be 150 ms until it has been measured. The source then seemed to miss the budget, and `relieves` left it at once.

The same guess cut groups later on, as sweeps with `-budget 2600ms` showed. A source that trailed by 0.37 s was failed back to, since its measured delay met the budget, and lost its second group, since the guess did not.

**Fix.** Both rules go by the measured delay, and by none until there is one. A source of whole groups, which has no open copy to show, has the same excuse.

| Seeds that broke P5 | Before | After |
|---|---|---|
| 300 near the first scenario | 213 | 0 |
| 100 near the second | 100 | 0 |
| 600 of `-budget 2600ms`, from 741000 | 9 | 0 |
| 400 of `-budget 2400ms`, from 743000 | 10 | 1 |

No other kind of failure rose. The one that is left, seed 743357, has a trailing source of batches beside a standby that has been slow, and was not traced. `TestAShortBudgetCutsNoGroupOfATrailingSourceOfBatches` is that seed, marked.

**Cost.** If such a source does miss the budget, by under 150 ms, a cold edge's first viewer loses one more group before the track leaves it.

**Tests.** `TestAShortBudgetAtAColdEdgeKeepsASourceThatJustMeetsIt` and the two of `TestAShortBudgetKeepsATrailingSource…` in `internal/check/sim`.
