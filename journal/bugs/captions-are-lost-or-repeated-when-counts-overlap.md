# Captions are lost or repeated when a pair's counts overlap

**Found by** an independent test of the clients.

**How it showed.** A standby that had restarted counted its captions 8 lower. At a failover 8 were lost, with no signal. With a standby that counted 1 higher and no fault, one caption came twice, and the rest came from the standby.

**Cause.** An event was known by its number alone. A number that the partner had used in the last 20 s was taken for the same event, and the next number always for a new one.

**Fix.** The first one compared content, and gave `renumbered` at a lower count. It still lost captions that were both worded and counted apart. Events are now paired by time and content, and their numbers are raised; see [the design](../events-by-content.md).

**Test.** `TestEventsOfSourcesWhoseCountsOverlapComeOnceEach`, `TestCaptionsThatAreWordedAndCountedApartSurviveAFailover`, `own_counts_test.go` and `paired_events_test.go` in `internal/core`.

**Cost.** An edge hashes a standby's events.
