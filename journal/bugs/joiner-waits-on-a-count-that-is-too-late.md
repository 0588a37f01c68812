# A joiner waits on a count that is too late for its budget, beside a punctual new one

**Found by** a sweep of the simulator, with undeclared sources.

**How it showed.** Of three sources, one had restarted its count and was punctual, one was 10 s late and one 1.2 s late. A joiner with a budget of 3.5 s was told `unavailable` after 7.4 s, and had its first group after 12.3 s.

**Cause.** A joiner passes over a count that has only just started, while another source keeps up. The source that was 1.2 s late counted as keeping up, though none of its groups was fresh enough for this viewer.

**Fix.** A source doesn't keep up for a group and 1 s after it has finished one that was already too old for the longest budget at the edge (`failsJoiner` in `splice/count.go`).

**Tests.** `TestAJoinerTakesANewCountIfTheOldIsTooLateForIt` and `TestAJoinerTurnsToANewCountAsSoonAsTheOldIsTooLate` in `internal/check/sim`.

**Cost.** Viewers who join that edge later get the new count too, though their budgets may allow the old.

**Tried.** Going by the copy in the cache. That is dropped at the budget's age, so the edge went back to the old count just before the new one's group was whole.
Going by a route's first report too started a joiner on a stray count, since the last of two frames comes half a period before the nominal end. `TestAJoinerKeepsToACountWhoseLatestGroupEndedBeforeItCame` guards that.
