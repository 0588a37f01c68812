# A track of events that rests is said to have no source

**Found by** reading the code, and by an independent recorded check. It was never released.

**How it showed.** Until a track's first event, a relay's notices said that it had no source. A library then let another relay's `unavailable` outweigh them. Beside a relay that was cut off, a viewer's cues were `unavailable` while its video played.

**Cause.** The splicer tells its sink that the track may rest, but the sink that converts timescales did not pass that on.

**Fix.** It does.

**Test.** `TestATrackOfEventsThatRestsIsNotSaidToHaveNoSource` in `internal/session/fanout`.

**Cost.** None.
