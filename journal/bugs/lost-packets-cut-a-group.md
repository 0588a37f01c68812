# Lost packets cut a group, with no fault

**Found by** the first sweep with lossy links: 9 of 2,000 seeds of `bench/sim -lossy -first 1130000000` at ae1f77f5, and about as many since. Real relays change source too, as below.

**How it shows.** On links that lose 1 to 5% of frames, the source changes in the middle of a group, with no fault. The judge calls that a breach of P5. Only viewers of early frames see the cut.

**Cause.** A packet that is lost twice waits 200 ms for a timeout. At a group's end that is longer than a silent source's grace of 190 ms, and an edge can't tell the two apart. Four seeds were traced, and all were so. In 9400000040 the link to the edge lost 5%, and brought nothing for 200 ms, on either track.

**Test.** `TestLostPacketsCutNoGroup` in `internal/check/sim`.

**Tried.** The counts are of 900 seeds with `-lossy`, from 1130000600.

| Grace | Seeds that breach P5 | Hit of a silent fault, p99 |
|---|---|---|
| 190 ms | 5 | 330 ms |
| 270 ms on a route whose gaps have lately looked like losses | 2 | 350 ms |
| 270 ms | 0 | 350 ms |
| 450 ms | 0 | 520 ms |

On 900 other seeds, 270 ms still left one, against four. It would also put a silent failover at a group's end past its target of 250 ms, for every viewer, to spare only viewers of early frames a cut. None was kept at first.

A later try gave the long grace to a route with two gaps of over 25 ms in the last 30 s. Of 600 seeds from 4470000000, 3 breached P5 where 8 had, and the hit's p99 rose from 270 to 310 ms.
It was not kept either. Every busy relay has such gaps, and that is where a failover has the least time to spare.

Since [recurring stalls lengthen the grace](slow-hosts-change-the-source-again-and-again.md), two such cuts in five minutes are followed by none for ten, unless a group would be too late for players. The first can't be avoided: until the packet is resent, the edge has had just what a relay that lost power would have sent.

270 ms on every path was then tried in the tests of whole relays. It failed four cases of a stall at a full edge, and one at a full core.

**Fix.** The sending relay knows what the edge could not: TCP counts what it resends. A link that has lately resent over 0.2% of its packets marks the reports that it sends as lossy, and such a path has a grace of 270 ms.

Of 600 seeds of `bench/sim -lossy` from 1130000600, none now breaches P5, where 7 did. With whole relays in virtual time, a link that lost 5% was marked and a clean one was not. But eight runs of four minutes there changed no source with or without the mark, so the gain is shown only in the simulator.

**Cost.** On those paths a silent failover at a group's end takes 80 ms longer. Reports have one more flag, in protocol 8, which a relay of version 7 on the path drops. A packet that is lost three times can still cut a group, and so can loss on a publisher's own line.

## A shorter timeout in TCP

Since Linux 6.15 a socket can lower those 200 ms (`TCP_RTO_MIN_US`). [gaps.go](../lost-packets/gaps.go) sends 25 frames a second over real TCP with BBR, and counts gaps that outlast the short grace.
Each figure is of about 35,000 frames, from one run on a busy machine, with the three timeouts side by side.

| Round trip, loss each way, frame | 200 ms | 100 ms | 60 ms |
|---|---|---|---|
| 18 ms, 1%, 200 B | 10 | 0 | 0 |
| 18 ms, 5%, 200 B | 159 | 40 | 21 |
| 18 ms, 1%, 15 KB | 5 | 0 | 2 |
| 80 ms, 1%, 200 B | 3 | 4 | 9 |
| 18 ms, 0.5%, 15 KB, and a pause of 150 ms every 2 s | 7 | 8 | 6 |
| The same at 80 ms | 129 | 185 | 193 |

So 100 ms was tried on links with a round trip of up to 40 ms. Each build ran four meshes at once for four minutes, with a pair, one edge, groups of 0.5 s, and both links at 18 ms. No group was skipped.

| In the four meshes | Failovers with no fault, at 200 ms and at 100 | Second copies that were asked for |
|---|---|---|
| 50 kbit/s, 5% loss | 5, 7 | 96, 57 |
| 3 Mbit/s, 1% loss | 5, 4 | 45, 55 |

It was not kept. Gaps are rarer, but the first still changes the source, and the longer grace and the penalty already prevent most of the rest.
