# Captions are lost or repeated when a pair's counts overlap

**Found by** an independent test of the clients.

**How it showed.** A standby that had restarted counted its captions 8 lower. At a failover 8 were lost, with no signal. With a standby that counted 1 higher and no fault, one caption came twice, and the rest came from the standby.

**Cause.** An event was known by its number alone. A number that the partner had used in the last 20 s was taken for the same event, and the next number always for a new one.

**Fix.** A copy that says what another source's event said at that time, under another number, is a repeat. It also shows that the two count differently, so their equal numbers then mean nothing, and a lower one gives `renumbered`.
The first version still lost a caption that came within the skew of the last. Its place after that one's copy now shows that it is new.

**Test.** `TestEventsOfSourcesWhoseCountsOverlapComeOnceEach` and `own_counts_test.go` in `internal/core`.

**Cost.** An edge hashes a standby's events.

**Open.** Sources that both word and count their events differently look like a pair of which one is late. `TestCaptionsThatAreWordedAndCountedApartSurviveAFailover` is marked as expected to fail.
