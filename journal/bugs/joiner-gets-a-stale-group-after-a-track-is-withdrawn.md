# A joiner gets a stale group just after the main source has withdrawn its track

**Found by** a sweep of 100,000 fresh seeds. It was never released.

**How it showed.** In the simulator, at a frame a second, a joiner's first group was 4.1 s old.

**Cause.** The edge had begun to [learn a first frame's time](age-leaves-out-the-first-frame.md) from an earlier subscription's group. It read that group's timestamps in the new subscription's
timescale, which was still the default. The group seemed to fill its period, so its first frame counted for nothing.

**Fix.** Such a group goes by its count of frames alone.

**Test.** The saved scenario `cover-of-a-track-that-is-gone`.

**Cost.** None.
