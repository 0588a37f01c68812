# A restart of MPEG-TS out is not marked

**Found by** a check of what the code assumes of other programs.

**How it showed.** In a file that was added to, the PCR and every counter stepped with no `discontinuity_indicator`.

**Cause.** Nothing ever set that flag.

**Fix.** Each PID begins with an empty packet that has it, whatever the destination, since a receiver may have stayed tuned.

**Test.** `TestEachPIDBeginsWithADiscontinuity`.
