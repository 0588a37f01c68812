# A viewer stays too long on a count that can't serve it, beside a punctual one (open)

**Found by** the developer, in scenarios near those of [two](joiner-waits-on-a-count-that-is-too-late.md) [fixes](joiner-behind-a-narrow-link-starts-late-beside-another-count.md).

**How it shows.** One source has restarted its count and is punctual. The others are too late for the budget, or behind a link that can't carry them.

- A viewer who has had a group of the old count is `unavailable` for 30 s, until a late source is called live. The last release does the same.
- A joiner starts on the new count up to 0.2 s after P2's 3 s, in about 1 of 100 such scenarios.

**Cause.** Viewers are renumbered only when no source of their count is getting on, however late it is. The joiner gives up on the old count just after the new one's latest group has become too old, and waits for the next.

**Not tried.** Renumbering beside a late source. It would also move viewers to a stray standby whenever the main source lags for 6 s.

**Tests.** `TestAViewerIsRenumberedIfItsCountIsTooLateBesideAPunctualOne` and `TestAJoinerGivesUpOnACountInTimeForTheOthersGroup` in `internal/check/sim`, marked as expected to fail.
