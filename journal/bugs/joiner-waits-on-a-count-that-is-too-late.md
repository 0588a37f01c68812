# A joiner waits on a count that is too late for its budget, beside a punctual new one (open)

**Found by** a sweep of the simulator, with undeclared sources.

**How it showed.** Of three sources, one had restarted its count and was punctual, one was 10 s late and one 1.2 s late. A joiner with a budget of 3.5 s was told `unavailable` after 7.4 s, and had its first group after 12.3 s.

**Cause.** A joiner passes over a count that has only just started, while another source keeps up. The source that was 1.2 s late counted as keeping up, though none of its groups was fresh enough for this viewer.

**Not tried.** The choice of count would have to go by the budget. It is shared by all of an edge's viewers, so one short budget would then renumber the track for those who come later.

**Test.** `TestAJoinerTakesANewCountIfTheOldIsTooLateForIt` in `internal/check/sim` is marked as expected to fail.
