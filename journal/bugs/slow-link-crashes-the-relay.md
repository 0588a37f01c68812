# A slow link crashed the relay that sent on it

**Found by** a review of the design, and then by an independent test of the core on real processes.

**How it showed.** A link fell far under its load for 14 s, while viewers behind it asked for a state track whose group had over eight frames. The relay exited with `index out of range` in `sendqueue.(*Class).over`.

**Cause.** A feed that becomes a burst keeps its place in the list of live feeds, to be dropped when its turn comes. On a stalled link that turn had not come when the burst was promoted, so it was listed twice. It was then freed twice, and two feeds shared one backlog.

**Fix.** A backlog knows whether it is listed, and one function lists it. Taking it out of the list when it becomes a burst was not tried: that is a scan for each of the thousands of bursts in a failover.

**Cost.** None.

**Tests.** `TestABurstOfStateThatWaitsOutAStallKeepsFeedsApart`, and `TestTheQueueAgreesWithAPlainModel`, which holds random calls to a list for each feed. Without the fix that fails within its first seeds. With it, 2,000 seeds found nothing else.
