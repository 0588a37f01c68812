# Short stalls halve a relay's pace, however idle it is

**Found by** an independent test of the limits.

**How it showed.** An edge whose port was 58% full was stopped half the time, in slices of 20 ms. Thousands froze, while it used 15% of its cores.

**Cause.** The pacer forgot any delay over 4 ms, so each stall was port time lost for good.

**Fix.** Sends that were waiting make up for a stall, by up to 60 ms, whether the rate was set or found (`core/egress/stall.go`). A probe is told of the queue that this leaves, and allows for it.
If such probes fare clearly worse than others, half as much is made up, for 30 s.

**Tests.** `stall_test.go` in `core/egress`, and `TestAHostThatWithholdsAThirdOfItsTimeLengthensNoBurst` in `check/world`.

**Cost.** Links can wait 60 ms more at the port of a relay that stalls.

**What failed.**

- Excusing every probe for a second hid a port that had really slowed, and stopping at the first lost one stopped it on any lossy line.
- Sending all of it at once: the probes were spent on the first sends, and a port with a queue of 20 ms dropped a tenth unseen. It now goes at three times the pace.
- Making up for cores that are merely slow overflowed a tunnel's short queue.
- Making up on a full core took the rests in which links ran, and viewers skipped at a failover in 4 seeds of 13, against none. So it is done only where the port is fuller than the cores.
