# A line that once seemed too slow is never tried again

**How it showed.** A crowd on QUIC overwhelmed a small port, and the relay then sent most of it away. Up to 13 of the 17 who stayed got no group for the rest of the run, while the port was two thirds idle.

**Cause.** Their only timings were from the jam, and said that a group takes 5 to 9 s. By that figure no batch would be through before its group was due, and no whole group within its budget. So nothing was written, and only a write times a line.

**Wrong guess.** That the first batch closed too late to count as a group that has just begun. Mending that changed nothing.

**Fix.** A timing by which the line can't carry the track is dropped once nothing has been written for two periods.

**Tests.** `TestALineThatSeemedTooSlowForAnyBatchIsTriedAgain`. The QUIC case of `TestAPortThatACrowdHasOverwhelmedServesSomeOfItAgain` failed on 3 of 16 seeds with slots, on 10 with one queue, and on none with the fix.
