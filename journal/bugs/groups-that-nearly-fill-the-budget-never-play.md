# Groups of 3.8 to 3.95 s never play

**Found by** a tester of the operator's tools.

**How it showed.** With `--group 3.84s` and the default budget, viewers were told that the sources had stalled. They played if a viewer with a longer budget had come first.

**Cause.** A track starts only on a group that has 200 ms of the budget left, while `too long` allows 30 ms. Between the two, no group was fresh enough to start on.

**Fix.** The margin for a start is a tenth of what a group leaves of the budget, from 30 to 200 ms. With groups of up to 2 s it is unchanged.

**Test.** `TestGroupsThatNearlyFillTheBudgetAreJoined`. The tester's three channels all play.

**Cost.** With longer groups, a first viewer on a slow line may be offered a group that is then dropped as stale.

**Tried.** Nothing else.
