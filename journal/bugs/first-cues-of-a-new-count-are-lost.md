# The first cues of a new count are lost

**Found by** the sweep with events and mixed sources, at seed 8100398.

**How it showed.** Viewers were `renumbered` to a misaligned standby, and got its group in progress. They never got the cue that fell in that group.

**Cause.** After a renumbering, every event that was born before the last one delivered was taken for the old count's.

**Fix.** The cues of the connection that brings the new count are all delivered if they are fresh, as to a joiner.

**Test.** `TestCuesOfANewCountComeWithItsFirstPictures` in `internal/check/sim`.

**Cost.** A break that both sources announce can come on each side of `renumbered`, with each count's times.
