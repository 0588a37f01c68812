# Sources behind one link that is too narrow take turns

**Found by** a sweep of the simulator, with seed 925003533 and `-crowded -sources mixed`.

**How it showed.** Both sources are behind one link that carries 90% of a copy, and one sends whole groups. The source changed there and back every 20 s.

Between the changes, viewers were `unavailable` for 9 s at a time.

**Cause, fix and cost.** As for [a pair behind an overfull link](pair-flaps-behind-an-overfull-link.md): each source was left for the other when the link shed its groups.

**Test.** `TestSourcesBehindOneLinkThatIsTooNarrowSettle` in `internal/check/sim`. Of 300 scenarios near it, 208 failed and none does.
