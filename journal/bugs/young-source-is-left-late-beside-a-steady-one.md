# A source that stops in its first groups is left late, though its standby keeps time

**Found by** a sweep of fresh seeds: 910001424, crowded, with guessed sources.

**How it showed.** A lite-04 source fell behind in the second group that its ingress had seen. The edge asked the standby only 1.7 s later, just after that had been cut off, and viewers had no group for over 3 s.

**Cause.** Silence counted only once a source's own groups were steady, or its timestamps filled one.

**Fix.** It counts too once another source has shown that the track keeps time (`paced` in `splice/pace.go`).

**Test.** The simulator's `young-source-falls-behind-beside-a-steady-one`.

**Cost.** None was seen in 12,500 seeds.
