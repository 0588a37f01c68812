# `off_air` clears at each restart of a source that never makes a group

**Found by** a tester of the operator's tools, with Prometheus and the shipped rules.

**How it showed.** Both receivers exited at every start, and were started again after 1 s. No group came for 130 s, but the gauge was 0 in one sample of seven. The alert resolved now and then, and with scrapes every second it never fired.

**Cause.** A track that had yet to finish its first group counted as being sent. So did a source in its first second, which has no health record yet.

**Fix.** A channel is off the air until some source has sent a whole group.

**Test.** "neither has made a group" and "one has only just come", in `internal/daemon/admin/diagnosis_test.go`.

**Cost.** The gauge also counts a channel during its first group, and during a lone source's first at a new ingress. The alert waits for 15 s.

**A second cause.** After that fix the gauge was still 0 in 2 samples of 130. An ingress makes a source's first record as soon as it connects, which can be before its declarations have come.
For a second, that record is the same as a working source's that has no catalog. Such a record now earns no benefit of the doubt until it is 2 s old, so a source with no catalog counts as off the air for that long.
With a real publisher that was killed every 1.8 s, the alarm was clear in 38 samples of 383 before, and in none of 377 after.

Its tests are `TestARecordFromBeforeASourceHasDeclaredAnythingIsNotFinalAtOnce` in `internal/core`, and `TestAFlappingSourceThatListsNoTrackDoesNotClearOffAir`.

**Considered.** Counting every flapping source with no tracks as silent would raise a false alarm for a working one, for as long as it is damped.

**With a [line-up](../line-up.md).** Fixed where tracks are listed: a source that shows none of them is silent (`TestAChannelIsHeldToItsEntry`).
