# The recipe for two encoders starts them up to 2 s apart

**Found by** a tester with real encoders and players.

**How it showed.** With a backup that was started 1.8 s after an even second, 2 of 6 failovers skipped 8 or 9 groups, and in two others its groups were 3.8 s old.

**Cause.** `START` was rounded down, and nothing waited for it.

**Fix.** The line rounds up, and waits until then.

**Test.** `TestAnEncoderStartsOnTheSecondThatItsRecipeNames` in `internal/clients/grouping` runs the manual's line.

**Cost.** An encoder starts up to 2 s later.
