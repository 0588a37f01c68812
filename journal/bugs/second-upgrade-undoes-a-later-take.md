# A second upgrade undoes a later take

**Found by** an independent test of the operator's tools. It was never released.

**How it showed.** An operator took the standby. Relays and publishers were rolled back to dcde4000 all at once, and the operator took the main source. At the next upgrade, all viewers went to the standby.

**Cause.** dcde4000 numbers its takes from 1, and the files that were left had a stamp in milliseconds.

**Fix.** A relay saves which numbered take its own replaced. If an older peer brings any other, and the relay has its own only from its file, it stamps that one above its own (`route/rollback.go`).
Letting every numbered take beat a file would undo a take that was made while the older relay was cut off.

**Test.** `TestASavedTakeAndOneThatAnOlderRelayNumbered` in `internal/core/route`, and `TestAFileFromBeforeARollbackDoesNotBeatATakeOfTheOlderRelease` in `internal/core`.

**Cost.** The older peers have the file's take for a round trip, as the link opens. [Two cases remained](saved-take-still-beats-one-after-a-rollback.md), and their fix replaced this one.
