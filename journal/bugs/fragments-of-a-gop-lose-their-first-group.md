# MP4 with a fragment a GOP lost its first group

**Found by** an independent test of feeds.

**Cause.** The cutter finds the grid from two keyframes. The second came with the second fragment, when the first group was 4 s old.

**Fix.** A first fragment that begins with a keyframe, has even pictures and lasts a group shows the grid by its end, if no other has come within 1.4 s.

**Tried.** With no wait, the first fragment of an opening backlog went out as live, 12 s old.

**Test.** `TestAWaitingViewerGetsTheFirstGroupOfFragmentsOfAGOP`, seeded, in `test/feeds`.

**Cost.** The first group is 3.4 s old when it goes out. That of a backlog which comes at under 1.4 times its pace passes for live. Fragments that are cut by time, with keyframes too far apart, give one group before the publisher refuses them.

**What is left.** A pair that starts together still loses it, since 0.5 s is held against the budget until its skew is measured. A wait of 1.1 s would cure that, and pass backlogs of up to 1.8 times the pace. `TestAWaitingViewerGetsTheFirstGroupOfAPairsFragmentsOfAGOP` is marked.
