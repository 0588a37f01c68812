# Two paths to a source date it differently, and requests spin

**Found by** a sweep of fresh seeds: 950054385, with mixed sources. The bug was in no release.

**How it showed.** A pair sent one frame a second, and one of them resumed after a gap. The edge then told each ingress in turn that its source lagged, over 150 times a second.

**Cause.** The source that resumed had a short [cover](change-of-frame-rate-misdates-groups.md) for an instant, which made the other seem to send each frame as its time begins. That finding was kept by one route, and never taken back.
A second path to that source lacked it, so the two set the same clock 0.9 s apart, and the echo of each new lag set it again.

**Fix.** All routes to a source share the finding, and a partner with an equal cover takes it back (`rebased` in `splice/cover.go`).

**Test.** The simulator's `passing-cover-splits-two-paths`.

**Cost.** None seen.

**In the simulator itself,** a run that broke an invariant early never ended, as it waited to settle while no time passed. The test is `TestARunEndsWhenAnInvariantBreaksBeforeItHasSettled`.
