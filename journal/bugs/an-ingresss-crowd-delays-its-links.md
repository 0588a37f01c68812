# An ingress's crowd delays its links

**Found by** an independent test of a relay's limits.

**How it showed.** A port with one queue of 300 ms slowed to 55%, and a far edge left healthy sources.

**Cause.** Viewers' groups filled the queue before anything slowed them, and links waited in it for longer than the edge's grace of 190 ms.

**Fix.** Tried, and not cured. The brake acts once all clients' answers are 50 ms late. The queue still peaks at about 180 ms, and in three runs 3, 0 and 2 of 30 sources were left, which is no better than before.

**Tests.** `TestAQueueIsSeenToFormBeforeItWouldCostALinkItsGrace`. `TestAnIngresssCrowdMakesNoFarEdgeChangeSource`, marked, shows the change of source in the virtual world. There the queue is short of packets, and the crowd skips groups too.

**Cost.** A hiccup of 50 ms that all clients share slows a crowd's groups for a moment.
