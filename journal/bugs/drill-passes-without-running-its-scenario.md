# A drill passes with no viewers, no fault, or missing records of relays

**Found by** an independent test of the operator's tools.

**How it showed.** Three drills exited with 0: one without `viewers`, one whose `position` moved its only fault past the end, and one that was judged without the record of a shard in which a relay had crashed.

**Cause.** The verdict only compared the numbers of viewers and sources with the scenario's.

**Fix.** `gaps` makes each of those void. They are not mistakes in the scenario, since files that opened in the last release must still open. A run with no record of relays at all passes only if it needs none, as in a drill of a running mesh.

**Test.** `TestADrillIsInconclusiveUnlessItRanWhatItsScenarioSays` in `internal/check/drill`.
