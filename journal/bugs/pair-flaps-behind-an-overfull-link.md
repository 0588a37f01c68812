# A pair flaps behind an overfull link

**Found by** sweeps of crowded seeds in the simulator: 960001182 and 972001526. It has not been run on real processes.

**How it showed.** Both sources are behind one link that carries half of the channel or less. A viewer's source changed again and again for that one fault.

**Cause.** The link shed a group of the source in use, and the other's copy was fetched over the same link, which then shed that one's.

**Fix.** While a link that both routes cross has a backlog and has shed in the last 10 s, another source is neither asked nor taken (`sharesOverfullLink` in `splice/crowd.go`).
That ends if the source in use is lost or out of step, or falls more than a group behind with nothing waiting at the link.

**Tests.** `TestAPairBehindOneOverfullLinkDoesNotFlap` and `pair-behind-an-overfull-link` in `internal/check/sim`. Of 300 scenarios near each, 243 and 298 failed, and 25 and none do.

**Cost.** Behind such a link, a group that the source in use cuts short is skipped, though the other had it.

**Still open.** With two edges and two tracks behind a link of 45%, one edge can change source three times. That was so in 302 of 400 scenarios near `TestTwoEdgesBehindAnOverfullLinkSettleBeforeItSheds`,
and is in 27 since [changes to the links](stall-of-few-frames-costs-a-group-on-a-narrow-link.md) that were not aimed at it. Those have not been traced. `TestTwoEdgesBehindAnOverfullLinkSettleAtEveryPhase` is one, and is marked as expected to fail.

**Tried.** Applying the rule as soon as frames wait for 1 s, always or only after a change of source. The two edges then stayed on different sources for longer, and 233 and 210 of the 300 failed.

**Fixed since.** [A second copy is spare](../second-copies.md), so it can't win a group by holding up the first. `TestTwoEdgesBehindAnOverfullLinkSettleAtEveryPhase` passes, and has lost its mark. `sharesOverfullLink` is still needed, and is in `splice/backlog.go`.
