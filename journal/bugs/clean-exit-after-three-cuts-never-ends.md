# After three short cuts, a clean exit never ends the channel

**Found by** an independent recorded check.

**How it shows.** `hitless publish` lists relays a and b. Relay b is cut off from the mesh for 4 s, three times in 30 s. The publisher is stopped 10 to 14 s after the last heal, and exits with 0. Viewers get `unavailable`, and never `ended`. After one cut they get `ended`.

**Cause.** The publisher opens a copy at b for each cut, and b counts the end of each as a loss. It damps the source, and so keeps its record for 15 s after it has left. `Table.belongsToLater` takes that record for a live, later connection, so a does not write the finish. Then b writes a loss.

**Fix.** A damped record no longer holds back a finish. Its ingress knows whether the source is there, and takes the word back if so. If not, it withdraws the record at once. That also mends an `ended` that came 12 s late after a flapping source had moved.

**Tests.** `TestAFinishOutranksADampedCopyThatHadAlreadyLeft`, `TestADampedRecordDoesNotDelayAFinishElsewhere` and `TestAFinishStandsForANamesakeOnlyIfThatHadStopped` in `internal/core/route`.

**Cost.** A finish ends the damping at the other relay too.
