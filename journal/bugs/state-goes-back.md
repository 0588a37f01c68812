# State goes back at a failover or a move

**Found by** an independent test of the core.

**How it showed.** A score went 0-0, 1-0, 0-0, 1-0 at a failover to a standby 0.45 s behind. A counter went 14, 12, 13 at a move to a relay further from the source.

**Cause.** The edge did not allow for skew, and a library had nothing to tell it which value was older.

**Fix.** Another source's value waits out the skew, and waits while its route reports a newer one or has only just returned. The sweep found those two cases. A new notice gives the libraries the age of each state. See [the design](../events-follow-the-lead.md).

**Test.** `TestStateDoesNotGoBackToAStandbyThatTrails` in `core`, `TestStateDoesNotGoBackAtAMove` in `policy/move`, and the sweep.

**Cost.** A value that really is in force can come 1.5 s after the last change at a failover, and 4 s after it at a move.
