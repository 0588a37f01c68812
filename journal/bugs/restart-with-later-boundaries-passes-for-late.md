# An encoder that restarts with later boundaries is taken for up to 2 s late

**Found by** the random stories of `test/feeds`.

**How it showed.** After a restart, groups had an age of 3.6 to 4 s for 20 s. With a little skew, or after a failover, they were stale.

**Cause.** The ingress's timetable and the edge's clock for the old connection went on by numbers. Numbers go by timestamps, so the new groups can begin up to a period later than their numbers say.

**Fix.** The ingress believes the timestamp of a new connection's first group, up to a period. So does the edge, between sources that state their feeds' times. A publisher's own timetable believes a moved boundary with up to 1 s of other lateness, as it already did for a group that was not held back.

**Test.** `TestAnEncoderThatRestartsWithLaterBoundariesIsNotTakenForLate` in `test/feeds`.
