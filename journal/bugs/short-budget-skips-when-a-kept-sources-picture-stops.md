# A short budget skips a group when a kept source's picture stops

**Found by** an independent test of the fixes.

**How it shows.** A pair has manual failback, or its main source is taken. An edge has default viewers of picture and sound, and one with a budget of 2.6 s. The main feed loses its picture 1.85 s into a group, and keeps its sound.
The short budget skips a group, where the target is none. That happened in three runs of three. It passes under automatic failback, and with c7859fc5.

**Cause.** `keepsGroup` gives such a source 800 ms while its other tracks are on time. Only the usual budget bounds that, so the standby's copy is stale for the shorter one.

**Fix.** It gets that time only if every budget has room for it.

**Test.** `TestAPictureThatStopsUnderManualFailbackCostsAShortBudgetNoGroup`.
