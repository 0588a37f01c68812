# A group is skipped on a link that was narrow a while ago

**How it showed.** In the simulator, with crowded seed 730000005. A link was too narrow until 13 s. At 17 s the source in use abandoned a group, which was skipped though the standby had it.

**Found by** a sweep of fresh seeds. The fix for [a link with room to spare](link-with-room-to-spare-goes-dark.md) caused it.

**Cause.** A link is taken for narrow for 30 s. So the hedge was withdrawn as soon as the active route sent its next group, two frames before the standby's copy was whole.

**Fix.** That memory alone no longer keeps out the only copy of a group. A backlog still does.

**Test.** `link-was-narrow-a-while-ago.yaml` in the simulator.

**Cost.** On a link that is still narrow, two copies share it until the backlog shows.
