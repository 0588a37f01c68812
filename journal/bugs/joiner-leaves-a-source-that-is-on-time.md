# A joiner leaves a source that is on time, in its first second

**How it showed.** In the simulator, with mixed seed 710005851. A viewer joined two undeclared sources of one frame a group, 369 ms apart. With no fault it changed to the earlier source, and back 11 s later.

**Found by** a sweep of fresh seeds.

**Cause.** The edge took the skew from its first group, though the other source had reported only a later one. It counted back by a period that was guessed from a partial group, and found almost none.

**Fix.** Until the period is sure, only a report of the same group ends the allowance for an unknown skew.

**Test.** `first-groups-show-no-skew.yaml` in the simulator.

**Cost.** In an undeclared track's first groups, a late source can be left up to 650 ms later.
