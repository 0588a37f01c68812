# A drained viewer asks only its full successor

**Found by** an independent test of crowds, for the second time.

**How it showed.** In a rolling restart a drain ran to its timeout. A viewer kept asking a full relay, and never one that had room.

**Cause,** by reading. A viewer hears of its relay's neighbours when it asks for the clock, every 30 s. One that had come while the other was restarting had not heard of it since.

**Fix.** A relay names its neighbours again as it asks a viewer to leave.

**Test.** `TestADrainingRelayNamesItsNeighboursAgain` in `session/viewer`.
