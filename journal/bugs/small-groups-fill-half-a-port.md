# With channels of 500 kbit/s, a relay is full at 47% of its port

**Found by** a tester of the operator's tools.

**Partly open.**

**How it showed.** Each relay of a pair had 65 library viewers of aligned 500 kbit/s channels, which is 32% of its 100 Mbit/s. One was killed. The other took 30 of its viewers and refused the rest,
at a tenth of a core, which breaks P2 and P4. The same share of the port in 3 Mbit/s viewers all moved.

**Cause.** A group of up to 124 KB was one write, so none of it went ahead, and all of it counted towards the burst at the group's end.

**Fix.** Once a port's rate is set or found, a batch holds at most 0.8 s of its track (`Room.Batch`). The pair then held, with `egress` and on a real port without it.
One relay on such a port admitted 149 viewers in place of 90, and nobody skipped or froze when the sources failed early or late in a group. At 128 kbit/s, 174 filled 30 Mbit/s likewise.
A second tester filled each of a pair to 37-39% of a 50 Mbit/s port, at 64, 128, 250 and 500 kbit/s with `egress`, and paused or killed one. Each run held, with nobody refused and nothing skipped.

**Tests.** `TestARelayHasRoomForItsTwinsViewersOfSmallGroups` and `TestSmallGroupsAreOneWriteWhereThePortIsNotTheLimit`, in `internal/session/admit`.

**Cost.** Three writes for a 2 s group in place of one, and a hold of up to 750 ms on a full port, as larger channels have.
A full relay also has less time to spare in a failover. When an ingress paused at 95% of a group, 4 to 11% of the viewers skipped that group, which P2 allows. So did 5 to 8% at 3 Mbit/s, and under 1% on the half-full port before.
At 128 kbit/s on 100 Mbit/s, 563 viewers took 27% of a core, where 322 had taken 17%. Each figure is from one run, on a busy machine.

**The smallest groups.** A batch was at least 8 KB, since admission allows only 5% for headers. With `egress` it may now be 400 bytes, and each further write of under 8 KB counts 100 bytes more.
A pair with 250 viewers of 20 kbit/s on each port of 15 Mbit/s had refused 69 movers, and 1,505 groups were skipped. It then held, through a source's death too, though 124 froze.
`TestARelayHasRoomForItsTwinsViewersOfGroupsOfAFewPackets` goes down to 16 kbit/s. With no least size, groups of 30 bytes were cut up, and `TestALateSourceSendsNobodyAwayThoughTheirSlotsAreLateToo` in `client` saw a needless dial.

**Left open: tried and failed.** Without `egress` a batch is still at least 8 KB, so aligned channels of 32 kbit/s or less fill only 45% of a port, and those under 64 kbit/s less than four fifths.
`TestARelayWithoutEgressHasRoomForItsTwinsViewersOfGroupsOfAFewPackets`, in `internal/core/room`, is expected to fail. Writes of under 3 KB are no probes, so the rate could not be found from them.
With a least size of 4 KB, one drill paced a port of 15 Mbit/s at 28, where its control had 20, and viewers went 3.6 s between groups with no fault.

The least size of 400 bytes was also tried without `egress`, once the rate had been found from whole groups. 1,000 viewers of 32 kbit/s came to 40 Mbit/s in virtual time, and a source died.
In three seeds 955 to 980 were admitted in place of 565. But 8 to 132 froze and up to 103 skipped, where nobody had. It was not kept.
