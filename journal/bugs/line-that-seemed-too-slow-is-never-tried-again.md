# A line that once seemed too slow is never tried again

**How it showed.** A crowd on QUIC overwhelmed a small port, and the relay then sent most of it away. Up to 13 of the 17 who stayed got no group for the rest of the run, while the port was two thirds idle.

**Cause.** Their only timings were from the jam, and said that a group takes 5 to 9 s. By that figure no batch would be through before its group was due, and no whole group within its budget. So nothing was written, and only a write times a line.

**Wrong guess.** That the first batch closed too late to count as a group that has just begun. Mending that changed nothing.

**Fix.** A timing by which the line can't carry the track is dropped once nothing has been written for two periods.

**Tests.** `TestALineThatSeemedTooSlowForAnyBatchIsTriedAgain`. The QUIC case of `TestAPortThatACrowdHasOverwhelmedServesSomeOfItAgain` failed on 3 of 16 seeds with slots, on 10 with one queue, and on none with the fix.

## One batch is no proof

The same cause, for one group: a mover's first batch was timed amid its own crowd, at 0.5 s on a line of 13 or 80 ms. The rest of that group then went in 0.2 s or less, but only batches and whole groups time a line. By the first figure the next group could not be in time, and it was never sent.

A line now counts as slow only from its second batch on (`TestOneSlowBatchCostsAQuickLineNoGroup`). In eight seeds of [a pause at full ports](full-ports-on-lossy-lines-skip.md), skipped groups went from 7 to 2. Waiting for three timings gave 2, and for five, 3.
