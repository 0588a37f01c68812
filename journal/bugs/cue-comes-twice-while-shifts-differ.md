# A cue comes twice while a pair has two shifts

**Found by** the recorded check, with steps and random faults.

**How it showed.** A library viewer that changed relay got one cue twice, with splice times 1 s apart.

**Cause.** Two copies were one cue only if their times were within 0.1 s. A receiver whose input had a gap over a step estimates its shift, until it hears of its partner's.

**Fix.** Edges and both libraries also take two sections for one cue if their bytes are the same, and their times within 4 s.

**Test.** `TestEachCueComesOnceWhicheverSourceMissedOne` in `internal/core`, and "the same section is one cue" in `web/test`.

**Cost.** A feed that loops in under 4 s loses some repeats of its cue.
