# A frame that never comes keeps the standby out for good

**Found by** a sweep of fresh seeds: 950019823, with mixed sources. The bug was in no release.

**How it showed.** A slow link lost the last frames of a track of two frames a second, and its source stalled. The link healed and the other source came back, but viewers stayed `unavailable` to the end of the run.

**Cause.** No standby is asked across a link that a sparse frame is crossing, which its mark shows. This mark had come and its frame never did, so the frame counted as crossing for ever.

**Fix.** It counts for the track's gap and 400 ms, after which a backlog fades too (`OnItsWay` in `feed/backlog.go`).

**Test.** The simulator's `marked-frame-never-comes`. Of 200 scenarios near it, 193 failed, and none does.

**Cost.** A frame that takes longer than that to cross may share the link with a second copy.
