# The backlog of a source that had become the live edge was replayed

**Found by** a review of the open bugs, in virtual time and on real processes.

**How it showed.** A lone source fell 10 s behind, kept pace for 20 s and became the live edge. It then caught up in a burst, and a viewer got four groups that were 5 to 11 s old.

**Cause.** The timetable lowered the forgiven lateness frame by frame, so each group of the burst was dated as new.

**Fix.** Forgiveness is on probation (`timetable/pace.go`). A source that gains over 300 ms, at more than the 5% which let it pass for keeping pace, goes back to its dates from before that pardon.

**Tests.** `TestTheBacklogOfASourceThatWasCalledLiveAgainIsNotReplayed` in `internal/core`, and `TestTheBacklogOfASourceThatBecameTheLiveEdgeIsNotReplayed` in `test/e2e`, which counts four old groups with ae1f77f5.

**Cost.** The group in which the burst begins can still be served: it may be whole before anything newer is sent. A source that makes up only part of its lateness waits 20 s again.
No relay can spare that first group, since a source that stays late has sent the same up to its end. A track whose timing is guessed keeps the whole bug.

**A publisher of ae1f77f5** states its own births, and never takes a pardon back. An ingress that has seen 10 s of the lateness now puts that pardon on probation itself (`sharesPardon`). The first test has that case, as "early library".

**Tried.** Comparing each group's end with its start. A track with a group for each frame never gains 300 ms within one.
