# Draining an ingress skips groups when a source's uplink is narrow

**Found by** a tester of the operator's tools. The last release is worse.

**How it showed.** On a kernel token bucket of 1.25 to 1.8 times the bitrate, about one drain in three skipped a group.

**Cause.** The publisher sent the new relay the open group and the last 1.5 s again, though the draining one had them. That burst was in the line's queue before the publisher saw that it was behind.

**Fix.** A [handover](../../docs/publishing.md#a-narrow-uplink): the new relay starts with the next group. If the two live copies then fall behind, it is the old one that is given up.
On TLS, with queues of 200 and 500 ms, 48 drains skipped 22 groups before and none after. At 1.25 times the bitrate some still gave a gap of up to 3.4 s.

**Test.** `TestADrainOnANarrowUplinkDelaysNoGroupOfALoneSource`, and `TestTheNextRelayGetsWhatADrainingOneFailsToTake` for a crash or a pause meanwhile.

**Cost.** Edges can change to the new relay a group later. On a narrow uplink the drain now often takes 14 s, where it mostly took 6.

**Still open** for a pair, on QUIC, and for undeclared tracks and periods over 2.5 s. `TestADrainOnANarrowUplinkDelaysNoGroupOfAPair` is marked as expected to fail.

| Tried | Result |
|---|---|
| A handover for a pair | On a wide line too, edges changed to the standby and back, since they give a source 1 s to show up at its next relay. `TestAPairsSourceShowsUpAtItsNextRelayAtOnce` forbids that. |
| A handover on QUIC | At 1.25 and 1.5 times the bitrate, 24 drains skipped 17 groups for 15, and gave `unavailable` four times for once. The cause was not traced. |

An undeclared track has no period to bound the wait, and a long group outlasts the 6 s for which the old relay is served. Neither was tried.
