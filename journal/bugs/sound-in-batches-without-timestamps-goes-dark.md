# Sound without timestamps that comes in batches goes dark

**Found by** a tester of the fixes for undeclared sources. The last release has it too.

**How it showed.** An `@moq/net` source on lite-04 had a group for each frame of sound, and sent what it had made every 0.6, 1 or 2 s. With no fault, viewers lost everything after the first 3 to 6 s.

**Cause.** The usual step between frames was learnt from steps under 0.5 s, and those were all within a batch. So each wait for a batch was a debt, and no batch paid any of it off.

**Fix.** If all groups so far came at once, a step of 0.25 to 3 s is the time that they fill. Each batch is then judged as one, and a silence is what lasts 0.5 s longer than the last wait (`guess/debt.go`).

**Test.** `TestSoundWithoutTimestampsThatComesInBatchesIsDatedRightly`, with and without a stall.

**Cost.** A frame has its batch's date, so it can be a batch older than it is told to be. After a stall the whole backlog counts as old, and viewers go on with the next batch.
