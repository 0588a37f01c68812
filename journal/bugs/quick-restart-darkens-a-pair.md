# An encoder that is back within the group that it cut darkens a pair

**Found by** an independent test of the clients. It is what remains of [an earlier bug](restart-with-later-boundaries-passes-for-late.md).

**How it showed.** One encoder feeds two receivers. It stops 1 s into a group, and is back 0.6 s later from a new port, with new timestamps. Viewers get `unavailable`, and no sound for over 20 s. In some phases they get no video either. Both sources are `working` meanwhile. It shows at 25 and 29.97 fps. A lone source plays on, and so does dcde4000 in most of the same runs.

**Cause.** The first new group has the number of the group that was cut, and begins 1.5 s or more after that did. The ingress's timetable passed over a number that it had seen, and kept the old date. The random stories of `test/feeds` had just shown the same, in one seed of 400.

**Fix.** It believes the timestamp of a new connection's first group under that number too.

**Test.** `TestAnEncoderThatIsBackWithinTheGroupThatItCutIsNotTakenForLate` and `TestAnEncoderThatRestartsWithinAGroupIsNotTakenForLate` in `test/feeds`.

**Cost.** None was found.
