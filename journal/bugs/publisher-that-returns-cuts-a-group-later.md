# A publisher that returns to its relay cuts a group 6 s later

**Found by** an independent recorded check, at seed 4408.

**How it showed.** A source's relay pauses for 3 s, and its publisher moves to its second relay. Six seconds after the first has resumed, with no further fault, every stream viewer's open group is withdrawn.
If that source is the standby, and the main source has lately come back, the main source takes over in mid-group (P5). No group is lost or late. The publisher logs that the second relay "went silent", though it never did.
It showed in three runs of three, on most channels of each, and dcde4000 does it too. It does not show after a pause of 5 s, or a crash.

**Cause.** From reading the code and the logs: the second relay says that it is cut off, since it misses the first. So the publisher turns back when the first wakes (`cameUp` in `supply/policy.go`).
It serves the second for `linger`, so that edges can change over between groups. But they don't, since the first has just failed and a failback takes longer. The connection is then hung up in mid-group, which edges take for `source_lost`.

**Fix.** A publisher already went back to a relay whose short cut had ended, if its other connection was new. One that has just come out of a silence now counts as new. So the publisher stays at the relay that served through the pause, and the edges with it. A connection whose time to linger is up is closed without a complaint.

That left two cases.

- The woken relay says for a moment that it is cut off, on the same side as the second. The publisher went back to it and dropped the second at once, which cut a group at the wake. It no longer goes back to a connection that has been silent since.
- After a healed partition, one of the two copies must end, and edges may be playing either. A copy whose time is up now begins no further group, and is hung up once its open groups are acknowledged (`supply/parting.go`). Groups that are whole at once still go, so sound of single frames doesn't stall meanwhile.

**Tests.** `TestACopyThatHasLingeredAfterAHealEndsBetweenGroups` and `TestAPublisherStaysAtTheRelayThatServedThroughAPause` in `internal/policy/supply`. The case on real processes passes with pauses of 2.2, 3 and 3.5 s, with no cut after the first, and with cuts of 6 and 7.1 s.

**Cost.** After a short pause the publisher stays at its second relay, as it did after a long one. A second copy lasts up to a group longer. If tracks end their groups over 0.5 s apart, the later one's is still cut.
