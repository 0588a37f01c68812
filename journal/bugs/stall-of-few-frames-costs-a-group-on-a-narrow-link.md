# A stall in a track of few frames costs a group on a narrow link (open)

**Found by** a tester of the fixes for narrow links, on real processes. The long hiccup was found by a second one, in the simulator.

**How it shows.** A pair sends four frames in each group of 2 s, and the edge's only link carries 1.6 times the channel.

- The active source stalls before a group's last frame. Viewers skip that group, and the next comes 3.6 s after the stall, where P2 allows 3 s.
- It stalls there for 600 ms and goes on. In the simulator viewers skip three groups and are told `unavailable`. One run of this on real processes skipped none.

**Cause.** On a link that it knows to be narrow, an edge asks for a second copy only once the active route has been silent for a further 300 ms (`competes` in `splice/crowd.go`), so 860 ms after the last frame here.
The standby's copy then needs 1.24 s of the link and misses the budget by under 100 ms. Asked after 560 ms, it is in time.

On real processes the outcome depends on what happened when the link became narrow. Its first late frame often starts a hedge, whose backlog marks the link as narrow for 30 s. In the traced run without that hedge, the group was in time.
The group was lost in 11 of 12 runs, and in 7 of 12 of a build from before [such frames showed a backlog](second-copies-pile-up-behind-an-outage.md). That change doesn't explain the difference: its commit lost the group in 1 of 3 runs, and its parent in 2 of 3.

After the hiccup the two copies share the link. The edge withdraws the hedge just before its last frame, and the active route's copy is too old when it ends. It then changes source for the next group, whose frames wait behind those that were withdrawn.

**Tests.** `TestAStallBeforeTheLastOfFewFramesCostsNoGroupOnANarrowLink` and `TestALongHiccupOfFewFramesCostsNoGroupOnANarrowLink` in `internal/check/sim` are marked as expected to fail.
`TestAShortHiccupOfFewFramesCostsNoGroupOnANarrowLink` passes, and guards against the attempt below.

**Tried.** Leaving out the further 300 ms if frames are over 200 ms apart and no mark shows one on its way. That saved the group in the simulator and in 3 of 3 real runs. But a hiccup of 100 ms then starts a second copy too,
and in the simulator that cost up to 5 groups on this link and 10 or more on one of 1.15 copies, where it costs none now. Over about 690 stalls and hiccups (1 to 8 frames, 1.15 to 2 copies), skipped groups rose from 1,299 to 1,415.
The edge must first recover from a needless hedge without loss, which is the second case. Asking sooner would then be safe.
