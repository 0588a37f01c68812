# A take is refused for twice the standby's delay

**Found by** an independent test of the operator's tools.

**How it showed.** A standby's uplink added 0.55 to 0.8 s. About 25 s after it connected, a take was refused for 2 s, because the source was said to be 1.1 to 1.6 s behind.

**Cause.** The ingress had just dated the source's groups later. Until the next was whole, the record had the lateness both in its count and in its delay.

**Fix.** The delay falls by as much as the dates slip.

**Test.** `TestADelayIsNotCountedTwiceWhenItsSourceIsDatedAnew` in `internal/core`.
