# `off_air` clears at each restart of a source that never makes a group

**Found by** a tester of the operator's tools, with Prometheus and the shipped rules.

**How it showed.** Both receivers exited at every start, and were started again after 1 s. No group came for 130 s, but the gauge was 0 in one sample of seven. The alert resolved now and then, and with scrapes every second it never fired.

**Cause.** A track that had yet to finish its first group counted as being sent. So did a source in its first second, which has no health record yet.

**Fix.** A channel is off the air until some source has sent a whole group.

**Test.** "neither has made a group" and "one has only just come", in `internal/daemon/admin/diagnosis_test.go`.

**Cost.** The gauge also counts a channel during its first group, and during a lone source's first at a new ingress. The alert waits for 15 s.

**Still open.** In the tester's run the gauge was 0 in 2 samples of 130, and the alert fired but resolved twice. For about a second, a source that had just come back was of unknown health; from the code, its record listed no track and did not say that it was waiting.
A working source with no catalog has just such a record, so counting it as silent would raise a false alarm. Why this one had it was not traced. `TestAFlappingSourceThatListsNoTrackDoesNotClearOffAir` is marked as expected to fail.

**With a [line-up](../line-up.md).** Fixed where tracks are listed: a source that shows none of them is silent (`TestAChannelIsHeldToItsEntry`).
