# Two keyframes off the grid within a minute make both publishers exit

**Found by** an independent test of ingest.

**How it showed.** An encoder began a new GOP at each end of a break. Both publishers exited with "has no keyframe at each 2s group boundary".

**Cause.** Two misses within 30 groups counted as a wrong setting. So did 8 s without a grid, and seven damaged groups in a row, at any time.

**Fix.** A track that has begun three groups in a row has the right setting. From then on those faults are logged, and the publisher waits for the feed.

**Test.** `TestAFeedThatHasWorkedIsNeverGivenUp` in `internal/clients/grouping`, and `TestKeyframesAtEachEndOfABreakCostOnlyTheGroupsThatTheyCut` in `test/feeds`.

**Cost.** An encoder whose interval is changed on the air now gives a warning each minute and a stalled source, and no exit.
