# Sources behind one link that is too narrow take turns (open)

**Found by** a sweep of the simulator, with seed 925003533 and `-crowded -sources mixed`.

**How it shows.** Both sources are behind one link that carries 90% of a copy, and one sends whole groups. The source changes there and back every 20 s.

Between the changes, viewers are `unavailable` for 9 s at a time.

**Cause.** Not known, and no fix has been tried.

**Test.** `TestSourcesBehindOneLinkThatIsTooNarrowSettle` in `internal/check/sim`, marked as expected to fail.
