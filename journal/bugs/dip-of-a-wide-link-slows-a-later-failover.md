# A dip of a wide link slows a later failover

**How it showed.** A wide link that both routes cross runs slow for a second or two. Within the next 30 s the source in use slows down, and its group comes 1.1 to 1.3 s late, so players freeze.
Without the dip the standby is in time. It showed on real processes and in the simulator.

**Found by** a tester who compared wide meshes before and after the fix for [a link with room to spare](link-with-room-to-spare-goes-dark.md), which caused it.

**Cause.** A backlog of 300 ms has a link taken for narrow for 30 s, in which no hedge races the active route. Nothing ended that sooner.

**Fix.** The edge measures how fast the backlog drains. At over 2.5 times the bitrate the path has room for two copies, and the link is no longer taken for narrow.

**Test.** `TestADipOfAWideLinkSlowsNoLaterFailover` in the simulator.

**Cost.** A relay that pauses during a backlog reads its socket in a burst, and may take a narrow link for wide until the next backlog.
A dip that leaves no reported backlog to drain still counts for 30 s. That was so in 3 of 400 drawn scenarios, of which the worst hit was 881 ms, against 377 ms.
