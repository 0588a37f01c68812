# Once the earlier source has gone, slow readers get groups up to 0.5 s over their budget

**Found by** a review of the breaches that the documents admitted, and of the simulator's failing seeds.

**How it showed.** The standby trailed by 450 ms and the main source died. From 20 s later a viewer who paused got groups 4.4 s old, and a stock viewer on a slowed line 4.2 s.

**Cause.** The skew survived only as a doubt, which was left out of the age in notices and applied only to groups that were already late. An ingress forgot its source's lag after 17 s. The doubt about a lone source lapsed 20 s after a relay's start, and a playing viewer needed a budget of a group plus 1.5 s to get all of it.

**Fix.** A slip that was seen in a pair is held back from every group, and an ingress keeps a lag that has run out as such a slip. Notices include the doubt. A lone source's punctual groups always carry the doubt, as do [most late ones](late-group-of-a-source-whose-partner-no-relay-knew.md), and the allowance is whole at a group plus 1 s for everybody.

**Test.** `TestGroupsSayHowMuchEarlierTheyMayHaveBegun` in `internal/core`; `doubt_test.go` and `TestDoubtAboutAgeIsHeldBackFromEveryBudget` in `internal/session/send`.

**Cost.** Freshness wins. A quarter of a lone source's joiners wait up to 0.5 s longer, and the ages that libraries report for it are up to 0.5 s higher. At a budget of a group plus 1 s, a move while a source is unseen can skip a group. While only the later source of a pair is left, a line that needs nearly all the budget gets `unavailable`.

**Tried.** Holding back every slip left such lines dark for good behind a lone source that had once fallen behind. That source is the live edge after 20 s, so its own slip does not count.
