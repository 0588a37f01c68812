# One region on real machines

`scenarios/scale/region.yaml`: 12 relays of 8 cores with 25,000 viewers each, four ingress relays 80 ms away, and 48 machines of 4 cores for the viewers.

## Questions that one machine could not answer

1. With the retry gate and rationing, but before successors: how far does the region get, and what starts the waves of moves that come with no fault? One machine holds neither 25,000 viewers on each
   of 12 relays nor their heap, and collections are the suspect. The first 100 s are enough, with packets sampled ten times a second beside the collector's trace.
2. Do successors carry a crash and a pause at full density, and what do 25,000 parked connections cost a relay? Each later run asks the same of the fixes that the one before led to.
3. Once it no longer collapses: does it pass all seven faults, and recover from a pause of half its relays?
4. Was run J's collapse the build's or the hosts'? Run b1cbac16, and H's build after it on the same machines if it collapses. Who still freezes, now that the order of sends has changed?
   A smaller site won't do, since a crash would add a third to each neighbour, not a tenth.
5. With slower probes on QUIC, a slowed relay that hands over, and resets that ride with the second copy: are whole groups at 1,000 Mbit/s or cut ones at 850 the sounder?
6. With whole groups, and a crowd that stays while its site has no room: does the region recover from a pause of half its relays? Its relays' machines also give quiet cores for the capacity drill.
7. What do a healthy relay's cores do while movers collapse it? Six relays are enough to overload one, so profile those, and try each cure there.
8. Six relays now hold. Does the whole region, through all seven faults?
9. Do six relays keep their viewers when twice what fits is offered? The same machines then run the six sweeps of 100,000 seeds, which would take the shared one for a quarter of an hour.
10. Does `tenth-size-site.yaml` survive the loss of a site? Its 30,000 dials at once are more than one machine can both make and answer.
11. Does the region pass, three times of three?
12. Do the fixes that those three led to hold at that size? The world showed neither fault.
13. The three relays that gave out at [full size](full-size.md) all overflowed their transmit queues. Does a brake that follows what the port carries prevent that, or a longer queue? Four edges of six, one for each pairing, have their ports narrowed for a moment. The same machines run fresh sweeps.
14. With that brake, quicker repairs on QUIC, fewer signs of life and spares that follow a planned move: who still freezes in the region? This decides what goes into the run at full size.
15. Does a site of three relays with full ports keep its promises at real bitrates, on lossy lines? On one machine, all lines share a forwarder that is too slow for that.
16. Does the last build pass three times of three, and do twelve relays recover from overload? The same machines run the six sweeps.
17. With [one fixed age](fixed-age.md) and a core for each 1,000 viewers, who still freezes? One machine holds a twelfth of that load. How many of a crashed relay's closes are resets, and how many are dropped?
18. With one queue, one test of admission and [a site that settles](settling.md), does the load stay even on real hosts? The world's hosts can't withhold time that costs nothing.
19. With [latches](latch.md), [bursts in the order of their ends](burst-order.md), and an inrush that costs no seats, does it pass three times in a row?
20. With a transmit queue that holds every close, and a cheaper load, does it pass three times in a row, and with a third of its viewers on HLS?
21. With one queue and one test of admission, do `full-ports.yaml` and `tenth-size-site.yaml` pass? One machine can run neither: see questions 10 and 15.
22. Is full size valid with that load, and who is still harmed?

## Runs

| Run | Build | What happened |
|---|---|---|
| A | 2a768fc0 | Void by a mistake: the sources were started on the wrong machines, so there were none. It did show that 300,000 dark viewers make 70,000 dials a second for good, which fills every relay's port. |
| B | 2a768fc0, with no `egress`; 100 s | Valid. Half of all dials failed during the joins, and 8,000 viewers froze with no fault. The sources' death froze 10, and their return 1,210. The edge's crash collapsed the region: a third were playing 10 s later. |
| C | 92692224, the first with successors; 140 s | Valid, and worse. It collapsed at 44 s with no fault, recovered by 100 s, and collapsed again at 116 s. Parked connections on quic-go took a relay to 148,000 goroutines and 5.6 GB, and a collection to 5-7 core-seconds. A relay that ran short then sent a tenth of its groups, and spent its cores on small packets. |
| D | 096360b5; 140 s | Void from 101 s. The edge's crash cost no skip, and froze 1,758 of its viewers and 2 others. But each collection lasted 2 to 3 s and drove its relay's viewers away. Three at once, at 94 s, collapsed the region, and 40 s later 125,000 were playing. |
| E | The first with our own QUIC server; 140 s | Void: one machine of the load stalled for 5 s. One relay's transmit queue overflowed at 1.2 Gbit/s, and its repairs kept it so. From 60 s nobody played, since edges kept asking starved gateways for groups that came too late. |
| F | With a budget for QUIC's probes, and that storm of requests fixed; 140 s | Void from 68 s. The joins were clean at last: 40 froze, and all had parked by 55 s, on 3 of 8 cores. The sources' death then overflowed a gateway's port, as thin groups had been sent ahead and were sent again. Edges that lacked groups for 0.7 s sent 138,000 signs of life and answers a second, and the region collapsed. TLS viewers got groups 12 to 50 s old. |
| G | With thin groups in one write, paced signs of life, and a pace that follows links and drops; 140 s | Valid, and **no collapse**. 50 groups were skipped, and 2,584 viewers froze. P2 was breached 307 times, and P4 once. |
| H | The same; all 316 s | Valid, and no collapse. 1,930 groups were skipped, and 20,295 viewers froze. P2 to P4 were breached. Until the drain at 168 s nothing was skipped, and there were 468 freezes. Two relays lost 3 to 4.8 cores to their hosts, away from any fault, and had nine tenths of all freezes. |
| I | The same; six relays, one a gateway, pause for 10 s | Valid. Only 71,000 played meanwhile, though the other six had had 150,000. 10 s after the waking 137,000 played, after 30 s 227,000, and after 40 s 281,000. |
| J | b38754c1, with the [new order of sends](send-order.md) and a brake that lets go sooner; all 316 s | Valid, and **it collapsed**. Three hosts withheld 2 to 4 cores, and their relays' viewers had crowded the others before any fault. The sources' death left 145,000 playing, and 99% were back 80 s later. 3.1 million groups were skipped. Its relays were full enough to cut their groups; see K. |
| K | b1cbac16; all 316 s | **Collapsed** at the sources' death, with 25,000 a relay. 102,926 froze. Thin groups had been cut in two, so 14,000 first parts a relay were reset and sent again. |
| L | Nearly the same, with thin groups never cut; K's machines | No collapse. 17,314 froze and 1,546 skipped, mostly at a relay whose host withheld 4 cores. |
| M, N | Cut from 29,000 viewers, and at `egress` 850; with [slow relays handing over](leaving.md) | **Both collapsed** at the sources' death, and 184,822 and 150,769 froze. Handing over had filled the others, so [groups were cut in both](one-measure.md). |
| O | d9c47018, with whole groups; 140 s | Two slow relays emptied, which left 31,000 on the others. **The edge's pause collapsed them.** |
| P | The same; six relays pause | 59% played 10 s after the waking, and 83% after 30 s. |
| Q | f9c3f109, with [fewer packets for a move](quic-packets.md); six relays, and one pauses | No collapse, though its neighbours grew by over a quarter. 3,687 froze and 2,091 skipped. |
| R | With the [cures for storms](storms.md); the same | The pause harmed nobody. That relay had only 17,000 viewers then. |
| S | The same; three of six pause | Those on the other three were unharmed by the pause, and 99.9% played 10 s after the waking. About 14,000 froze as they returned. |
| T | 16d96232; all 316 s | 22,536 froze and 4,939 skipped. One slow machine had 86% of the freezes. The edge's drain harmed none of its viewers. |
| U | d54bdeee; six relays, and 210,000 more viewers in 30 s | **Collapsed.** Two thirds played 28 s after they had left. Three hosts were slow. P5 was breached too. |
| V | d24189b3; the same, on quieter hosts | 6,001 skipped, all at one relay. Nobody skipped or froze from 4 s before the flood left. |
| W, X | 614a953f; all 316 s, twice | 7,450 and 1,774 froze, and 304 and 26 skipped. P2 was breached. Most freezes were [movers put at a burst's tail](send-order.md). X's skips were stock viewers whose keep-alives had been turned off. |
| Y | With movers stating their pace; the same machines | 86 froze and 11 skipped. P2 was breached 10 times, by viewers whose change of channel was refused just after the edge's pause, in the stories read. |
| Z | d7707b39; other machines | **Every promise held, nobody skipped, and every hit met its target. 104 froze.** |
| AA, AB | Six relays with mixed builds; ports narrowed for half a second | 755 and 9,319 viewers skipped. One host withheld 4 cores, so the other relays were over full. They led to [three changes](port-stalls.md), but could not compare them. |
| AC | With those, and spares that follow a planned move; all 316 s | Every promise held, and nobody skipped. 50 froze. |
| AD, AE, AF | a0d9eab6; all 316 s, three times on the same machines | All valid, and none passed. 4, 300 and 213 froze, and 1, 24 and 78 skipped. P2 was breached 1, 2 and 13 times, and P4 10 times in AF. Several hosts withheld 2 to 4 cores, so other relays carried up to 33,000. |
| AG | The same; six of twelve relays pause | 193,700 played meanwhile, and 299,846 within 10 to 12 s of the waking. |
| AH, AI | c47ae07b; all 316 s, twice | 566 and 1,810 froze, and 348 and 2,215 groups were skipped, nine tenths of them on [stalled load machines](stalled-load.md). P2 and P4 were breached in both, and P1 and P3 in AI. |
| AJ | With a trial of one release time; the same machines | 475 froze, and 371 groups were skipped. P2 to P4 were breached. |
| AK | c964820f, with [one fixed age](fixed-age.md); 47 load machines of 6 or 8 cores, after 8 of 71 had failed `drill machine` | Valid, with 1.7% set aside, which hid 1 freeze. **358 froze, and 56 groups were skipped. P2 was breached 231 times, and P4 twice.** No load process had over 11 of those harms; [the causes](settling.md#run-ak). |
| AL | With one queue, one test of admission and a site that settles; 33 load machines of 6 cores, which is 1,500 viewers a core | Valid, with 1.0% set aside. **88 froze, 176 groups were skipped, and P2 was breached 172 times.** With nothing set aside there were 769 freezes and 1,863 skips, of which one load machine had 700 and 1,835. [The rest](settling.md#run-al). |
| AM | c80d72f0, with [latches](latch.md) and [a new order](burst-order.md). 37 load machines of 8 cores, which is 1,000 viewers a core. | Valid. **1,011 groups were skipped, with 351 freezes, and P2 to P4 were breached.** With nothing set aside, 2,188 and 477. Most were at one edge, whose host took half its cores and whose transmit queue overflowed. From 138 s on, one viewer froze. |
| AN | The same. From here on the relays had the machines that had lost least in the run before. | Valid. **39 groups were skipped, with 68 freezes, and P2 was breached 46 times.** With nothing set aside, 527 and 274. The skips were 13 stock viewers who [missed a crash](bugs/stock-viewer-learns-of-a-crash-late.md), and 61 freezes were at an edge whose host took 52%. |
| AO | The same | Void by a mistake: the device refused a transmit queue of 32,768, so no relay started. The script now ends such a run at once. |
| AP | 68832e9a, on the machines chosen for AO | **Every promise held, every target was met, and nobody froze or skipped.** Nothing was set aside. The worst host withheld 36% for a second. |
| AQ | The same build and machines, next | **Every promise held, and nobody froze or skipped.** Two targets were missed: a hit of 425 ms beside the edge's pause, and 769 needless switches. |
| AR | The same, next | Valid. **10 stock viewers froze, and 2 skipped three groups each, which breaches P2.** Those two missed a crash, behind a queue of 5,000. Nine froze at an edge during the joins; three hosts withheld 47 to 61% in that minute. |
| AS | 9b837ad0, with [a cheaper load](load-cost.md) on 36 machines, and transmit queues of 25,000 | Valid, with 1.2% set aside. **458 froze, 615 skipped, and P2 and P3 were breached.** With nothing set aside, 9,730 groups were skipped, with 3,343 freezes. The hosts were the worst yet: 48 of 52 machines lost a third of their cores in some second, and five edges lost 40% for 17 to 79 s. There were 635,000 moves. |
| AT | 74effffd, with a third of the viewers on HLS; the steadiest of AS's machines | **It collapsed during the joins,** and 110,000 played from then on. The scenario asked for 114% of the ports, by my mistake: CMAF's boxes made each group 11.5 KB. But overload must not feed itself, and [it did](bugs/newcomers-take-players-open-files.md). P1 to P4 were breached. The scenario's groups are now 5 KB. |
| AU | 8840103f, with [a slow relay that calls in time](slow-hosts.md); new machines, chosen by `drill machine` | Valid. **79 froze, 21 skipped, and P2 was breached 54 times.** With nothing set aside, 54 groups were skipped, with 143 freezes. Three edges and 25 other machines lost 40% of their cores for 10 s or more. There were 547,000 moves. |
| AV | The same, with the relays on the steadiest of AU's machines | Valid. **156 froze, 77 skipped, and P2 was breached 77 times,** 69 of them during the joins. With nothing set aside, 131 and 380. Five edges lost 40% for 10 s or more, so a host's past says little. No third run was made, since it could not make three in a row. |
| AW | The same build, with a third of the viewers on HLS, and groups of 5 KB in 20 frames; the steadiest of AV's machines | Valid, and **[it collapsed](bugs/a-region-with-hls-players-collapses.md)** at the edge's crash, though it asked for only 49% of the ports. 128,829 froze and 293,777 skipped, and every promise was breached. |

Relays had `--egress 790Mbit` in C, which is the scenario's 750 with headers. That left no lull between bursts. D and E had 1,400, which some machines can't carry, and later runs but N 1,000. From L on the load's machines kept Linux's usual TCP buffers, and from W on the ingress relays had 4 cores. From AC on, transmit queues held 5,000 packets in place of 2,000.

**Huge pages.** In F every other machine had them. The collection at 25,000 viewers took 394 to 446 ms on four relays with them, and 539 to 762 ms on four without. Later runs had them everywhere.

**The refused changes of channel** in Y were at a relay that had no room for a mover for 4 s. A change was judged as a move, so the seat that it had just freed was no help.
It is now an exchange, which needs no room unless the new channel is over a tenth dearer. At half, a mass change overfilled a relay for good. A player that subscribes before it unsubscribes is lent its seats for 4 s, one viewer in fifty at a time.

**The waves of moves were one relay's host.** In B it withheld 3 to 4.4 of that relay's 8 cores for the first minute, where other hosts withheld up to 1.3. That relay lost 26,160 viewers, and the others 5,400 to 9,700.
Collections add to it: at 25,000 viewers each takes 2.7 core-seconds and lasts 0.5 to 0.9 s, every 4 to 14 s.

## What is left

- **Three clean runs in a row.** AP to AR had two. AS, AU and AV had none, on hosts that withheld far more. The build of AP was not run on those, so they don't show whether the later ones are better or worse.
- **A host that withholds half a relay's cores** freezes some of its stock viewers before the rest have been handed over.
- **HLS players at this density** [collapse a region](bugs/a-region-with-hls-players-collapses.md).
- **Too many moves.** Six faults displace about 150,000 viewers, and AU and AV had 547,000 and 584,000.
- **Recovery from a flood was last shown on six relays**, once.
- **With `egress` at the scenario's 750 Mbit/s**, whole groups would not fit in a burst. That has not been run since C.

In AP, away from faults, a relay's longest wait was 805 ms at the half and 835 ms at the last. It used 57% of its port and 22% of its cores, which is 135 µs a group.

[region-breaches.md](region-breaches.md) traces the breaches of G, H and J.
