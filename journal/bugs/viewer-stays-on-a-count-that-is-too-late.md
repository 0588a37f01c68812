# A viewer stays too long on a count that can't serve it, beside a punctual one

**Found by** the developer, in scenarios near those of [two](joiner-waits-on-a-count-that-is-too-late.md) [fixes](joiner-behind-a-narrow-link-starts-late-beside-another-count.md).

**How it showed.** One source has restarted its count and is punctual. The others are too late for the budget, or behind a link that can't carry them.

- A viewer who had had a group of the old count was `unavailable` for 30 s, until a late source was called live. The last release does the same.
- A joiner behind the narrow link started on the new count up to 0.2 s after P2's 3 s.

**Cause.** Viewers were renumbered only when no source of their count was getting on, however late it was. The joiner gave up on the old count just after the new one's latest group had become too old, and waited for the next.

**Fix.** Once a track is `unavailable`, a source that doesn't keep up with the live edge counts as stalled (`countsAfresh` in `splice/count.go`). A joiner behind a full link gives up after 2.15 s,
which leaves time for the 0.7 s of each period in which the other count may have no fresh group.

**Tests.** `TestAViewerIsRenumberedIfItsCountIsTooLateBesideAPunctualOne` and `TestAJoinerGivesUpOnACountInTimeForTheOthersGroup` in `internal/check/sim`. Of 300 scenarios near each, 251 and 200 failed, and 17 and none do.

**Cost.** A source that is too late for 6 s loses its viewers to a standby with another count, as one that stalls does. They must subscribe anew.

**A short budget.** In those 17, a joiner with a budget of 3.5 s started just after P2's 3 s. The source that it waited on had stalled, and counted as keeping up until its group was 1 s overdue.
By then the new count's latest group was too old. A joiner now gives up on a source whose frames have stopped for 0.7 s (`noteTooOld`).
The test is `TestAJoinerWithAShortBudgetLeavesALateCountInTime`. Of 300 scenarios near it, 174 failed and none does.
