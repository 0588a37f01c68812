# A standby's punctual group is passed over as too late for players

**Found by** a sweep of fresh seeds: 950095092, crowded. It has not been run on real processes.

**How it showed.** Viewers had just gone back to a main that was called live though 0.6 s late. It then jumped ahead and dropped its open group. The spare's copy came on time and was not delivered, so viewers skipped it and waited 3.4 s.

**Cause.** Within a minute of a change of source, a group that is too late for players is not worth another. That went by the date that counts against the budget, which held back 500 ms for a source that may be earlier.

**Fix.** It goes by the group's date without that doubt (`passedOver` in `splice/verdict.go`).

**Test.** The simulator's `doubt-passes-over-a-punctual-group`. Of 200 scenarios near it, 112 failed, and none does.

**Cost.** The source changes for such a group.
