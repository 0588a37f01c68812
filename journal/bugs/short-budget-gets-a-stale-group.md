# A short budget got a stale group while a pair's lead was in doubt

**Found by** an outside workload: viewers with 2.8 s got groups up to 2.98 s old, beside a source that trailed by 450 ms.

**Cause.** Of the 0.5 s of doubt, a budget was spared as much as left a punctual group 0.5 s to arrive. At 2.8 s that held back 0.3 s. And none at all was held back from a group that seemed under 0.5 s late.

**Fix.** A budget under the default has all of the doubt held back (`media.Margin`).

At 1 frame a second there was another cause, which struck the default budget too. A source's first group has no cover yet, so it seemed to begin a frame later than it had. Beside a partner that had one, it passed for the later source, and all doubt was dropped. Such a source no longer counts as seen (`endedByAll`). Test: `TestAJoinerAllowsForTheSkewOfSourcesWithLongFramesThatHaveJustBegun`.

**Cost.** While a source's partner is missing and no edge has measured its lead, a budget of under a group and 0.5 s gets nothing. A joiner may wait for the next group.

**Left.** Groups under 0.25 s are always in doubt, so they keep the old rule, and so do groups of over 3 s with the default budget. The whole doubt would leave those no group at all.

**Tests.** `TestDoubtAboutAgeIsHeldBackFromEveryBudget`, `TestAJoinerWithAShortBudgetAllowsForTheWholeSkew`, and `TestAShortBudgetHoldsLongAfterTheEarlierSourceHasGone`, whose mark is off.
