# The partner of a forgiven source is taken for renumbered

**Found by** seed 3302016688 with `-crowded`.

**How it showed.** The last source had been 5.9 s late for 20 s, and became the live edge. Its partner returned on time 1.4 s later. Viewers were told `renumbered`, though no count had changed.

**Cause.** The ingress reported the new date at the group's start, and the slip only at its end. In between, the late source looked sound, and outvoted the other as numbered ahead.

**Fix.** The report that moves the date carries the slip.

**Test.** The simulator's `partner-returns-as-a-late-source-is-called-live`. 119 of 150 scenarios near it failed, as at ae1f77f5, and none does now.
