# A relay that drained, and is back beyond a cut, is not missed

**Found by** an independent recorded check.

**How it shows.** The standby finishes, and its relay drains. That relay restarts while it is cut off, and the standby starts there again. The main source then finishes, and its viewers get `ended` (P4). If the relay was killed instead, they get `unavailable`.

**Cause.** A relay that drained did not count as missing, so that channels could end during maintenance. The others get the same messages whether it stays down or restarts beyond a cut.

**Fix.** Any rule is wrong in one of those two histories, and a false `ended` is the worse. A relay that drained now holds back the end of a channel with no listed sources. Viewers still don't look beyond it.

**Tests.** `TestAChannelDoesNotEndWhileARelayThatDrainedIsBackBeyondACut` in `internal/core`. `TestAnEndWaitsForARelayThatDrainedThoughNobodyLooksForIt` replaces a test of the opposite rule, whose story now runs with a line-up.

**Cost.** Such a channel is `unavailable` if it finishes during maintenance, until the relay is back.
