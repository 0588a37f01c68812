# Half a mesh file lifts a recent revocation

**Found by** `TestAFileThatMayBeCutShortStillRevokesAndLiftsNothing`, on a busy machine. Its first edit was replaced before it had settled.

**Cause.** A relay takes the revocations from a file that it refuses, or that keeps changing. It compared the next file only with the last that it had taken whole, so one that was cut short could lift them, with no alarm.

**Fix.** The file in force carries the revocations taken since, and a file that may have been cut before one of them is refused.

**Tests.** `TestAFileThatMayBeCutShortLiftsNothingThatARefusedOneRevoked` (test/e2e) and `TestARevocationFromAFileThatWasNotTakenIsGuardedToo`.

**Cost.** Dropping such a revocation on purpose, from a list that ends the file, needs the end marker or SIGHUP, whatever its place in the list.
