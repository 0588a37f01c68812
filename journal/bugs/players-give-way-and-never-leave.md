# Players give way, and never leave

**Found by** an independent test of [who gives way](../who-gives-way.md).

**How it showed.** With 24 HLS players at one address, a relay admitted 23 newcomers where 6 fitted, and the earlier players waited up to 9 s for a segment of 2 s.

**Cause.** Seats were taken back from players that are not steered. Those are never refused after the index, so they went on fetching.

**Fix.** Their seats are never taken back.

**Test.** `TestPlayersThatCannotLeaveMakeNoRoom`: 47 played in 32 seats before.

**Cost.** Such players at one address can fill a relay, as they could before anybody gave way.
