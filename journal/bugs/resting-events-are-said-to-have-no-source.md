# A track of events that rests is said to have no source

**Found by** reading the code.

**How it showed.** Until a track's first event, a relay's notices said that it had no source. A library then let another relay's `unavailable` outweigh them. It has not been seen on real processes.

**Cause.** The splicer tells its sink that the track may rest, but the sink that converts timescales did not pass that on.

**Fix.** It does.

**Test.** `TestATrackOfEventsThatRestsIsNotSaidToHaveNoSource` in `internal/session/fanout`.

**Cost.** None.
