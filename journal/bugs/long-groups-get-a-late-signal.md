# With groups of over 4 s, the signal comes after more than 10 s

**Found by** the check of the promises from outside.

**How it showed.** With 7 s groups a stock viewer had no group and no signal for 11 s.

**Cause.** The edge waited for a period and 4 s, and then up to 1.8 s more.

**Fix.** No wait is longer than 9.5 s, for groups of up to 8.5 s.

**Test.** `TestLongGroupsAreSignalledWithinTenSeconds` in `internal/core`.

**Cost.** A group of 8 s that is over 1.5 s late is preceded by `unavailable`.
