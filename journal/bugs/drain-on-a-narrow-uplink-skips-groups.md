# Draining an ingress skips groups when a source's uplink is narrow

**Found by** a tester of the operator's tools. The last release is worse.

**How it showed.** On a kernel token bucket of 1.25 to 1.8 times the bitrate, about one drain in three skipped a group, for a lone source and a pair, on TCP and QUIC.

**Cause.** The publisher sends the new relay the open group and the last 1.5 s again, though the draining one has them. That burst is in the line's queue before the publisher sees that it is behind.

**Open: tried and failed.** `TestADrainOnANarrowUplinkDelaysNoGroupOfALoneSource` and `TestADrainOnANarrowUplinkDelaysNoGroupOfAPair` are marked as expected to fail.

**What failed.** In a *handover*, the new relay's copy started with the next group, unless the draining one failed first. For a lone source on TLS, with queues of 200 and 500 ms, 48 drains then skipped no group, for 22 without. But it harmed drains on wide lines:

| A handover for | Result |
|---|---|
| A lone source on TCP | A relay that begins to carry a track fetches it from the new ingress, which never got the open group. Of 12 HLS players that a balancer turned away from the draining relay, 9 skipped a segment, and none without a handover. A joiner waited up to 2.3 s for its first group. Narrow drains often took 14 s, not 6. A tester who read the change found the first two. `TestALoneSourceSendsItsNextRelayTheOpenGroup` forbids it. |
| A pair | Edges changed to the standby and back, since they give a source 1 s to show up at its next relay. `TestAPairsSourceShowsUpAtItsNextRelayAtOnce` forbids it. |
| A source on QUIC | At 1.25 and 1.5 times the bitrate, 24 drains skipped 17 groups for 15, and gave `unavailable` four times for once. The cause was not traced. |

Not tried: pacing the second copy, or having relays fetch what the new ingress lacks from the draining one.

**To avoid it,** give the uplink three times the bitrate. Twice was enough with a queue of 200 ms, but not with one of 1 s.

**Fixed since,** by [pacing the second copy](../uplink.md). The draining relay keeps the primary copy of the groups that begin up to a second after the next is up, and the next relay gets them as spares. On a wide line it so has the open group at once, which the handover lacked. Both tests have lost their marks, and `TestNarrowUplinks` in `test/promises` drains real relays.
