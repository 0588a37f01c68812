# What broke on many machines

Current figures are in docs/performance.md. This is the order in which they came, failed and void runs included. All ran
on virtual machines whose network is tunnelled by one thread on each machine, and whose memory cost 3 s a gigabyte to
touch for the first time.

| Run | What happened | What changed |
|---|---|---|
| 150,000 viewers, 0.5% loss | 113,804 groups skipped. Three machines of viewers ran 2.5-4.6 s late while their heaps grew. A relay logged about one needless switch a second. | The load touches its heap before the start. The splicer waits out delays that a route has recovered from. |
| The same again | 3,495 skipped. With one of a region's gateways paused, the other fell 3 s behind. | Detours stopped piling up. |
| 6,800 viewers: mass failover, gray failure, flapping | Promises held. Needless switches fell from the baseline's 367 to 6, but the hit for 400 sources rose from 130 to 202 ms; on one machine the same pair was 137 against 95-234, so that may be noise. | A late group no longer widens the allowance for the next. |
| 15,000 viewers join one 4-core relay in 17 s | 4,333 viewers who were already watching skipped a group. The relay's links were healthy. | Handshakes queue behind sends. |
| A site cut off under 150,000 | Void: 30,000 viewers on 24 cores each dialled up to four relays. | Nothing. It needs more machines for the load. |
| 500 relays, all three of a region's gateways and seven more relays on one 4-core machine | Collapse: 521,501 groups skipped. A relay with about 40 tracks made 12,315 hedges in 75 s. | A hedge that does no good rests. |
| 500 relays, each gateway on its own 8-core machine | None skipped; 14 hedges a relay. Both the code and the placement had changed, so this doesn't show which mattered. | |
| 1,500,000 viewers, 40% on QUIC | Collapse at about 870,000, before any fault: tunnels at 97% of their thread, 129,578 packets dropped on one relay. | None possible: 25,000 viewers on 20,000 open files need at least 5,500 on QUIC, and about that many had filled the tunnel. |
| 900,000 on TLS | Collapse just after the first fault. The hot channel's burst, 30 MB a relay, outlasted the library's fixed 200 ms of grace, so viewers dialled other relays. | The library learns how late its relay's word usually is, up to 450 ms more. |
| 600,000 on TLS | Played through everything: 82 froze, 1 skipped, 1,237 changed source four times. | A route that was dropped lately has to wait to win a group back. |
| 900,000 on TLS again | Steady for 185 s, through every source fault and an ingress's crash. A gateway's crash then collapsed all five regions. Relays logged 9,886 failures to accept, and links went down 381 times. | A relay keeps its last open files for peers. |
| One region at full density, ten times | Collapses, and their causes: [overload.md](overload.md) | Pacing, admission by CPU, back-off, a ration for hedges |
| 6,800 viewers again | Every hit target met. | |
| 15,000 viewers lose their relay | A pause breached P2 for 27: the relay's grace and the library's patience added up to 940 ms. | Patience ends in time to move, and a lost SYN is repeated after 200 ms. Promises then held. |
| 150,000 viewers, 0.5% loss | 22 skips on a relay that restarted. The case that was read was a stock QUIC client that took 7.5 s to notice. | The drill's stock client offers a 3 s timeout, as it did before the relay's went to 5 s. |
| A site cut off under 150,000, again | Void for the same reason as before, but it recovered. With 10,000 movers spread over all the load's machines, promises held. | |
| 30 quiet minutes, four relays to a machine | Three needless switches in 1,793 s. Then all four relays of one machine, and nobody else, were late for 3 s: 24 skips, and 5 groups delivered too old, the first to a stock viewer by 270 ms. A stall of that machine is the likely cause; it was not shown. | A false `unavailable` followed, since [one stall passed for a slow line](slow-viewers.md). |
| 30 quiet minutes again, at 4b6ffd3 | Every promise and target held. No machine stalled, so this says nothing about the run above. | |
| 1,500,000, 36% on QUIC | Collapse at 1,070,000. Bursts lost a third of their packets in a queue of 20 ms, which the pacer could not see. | The pacer also learns from loss. Four relays then carried 100,000. |
| The same again, on hosts that stole a quarter of the CPU | Collapse at 600,000. The gateways' metrics stopped answering first, with half their cores idle. | The engine's lock, below. |
| The same again | Played through everything, with breaches, and void. | |
| 900,000, 10% on QUIC, on the same machines | Every promise held, and nobody skipped. | |
| `resubscribe-burst` at 961358e, four relays to each of 15 machines | Promises held, and nobody froze or skipped. Hits for the three faults were 119-157 ms, but their undoing cost up to 260 at p99. At 32 s every region left some sources as silent within 400 ms, which made the worst hit, 801 ms, and most of the 409 such switches. A stall at those sources or their ingress would explain it; that was not shown. | |
| `crowded-relay` on the same machines, with spares | The crash of a relay with 15,000 viewers froze nobody; without spares that and the pause had frozen 1,441 between them, on three times the cores. The pause was void, as the load ran 467 ms late just before it. One viewer asked its spare at 2.39 s and had the group 700 ms later, a breach of P2. | |

## One region at full density

`scenarios/scale/region.yaml`: 12 relays of 8 cores with 25,000 viewers each, 36% on QUIC, and the sources in two sites 80 ms away.

**What the machines can send.** `bench/burst` is a bare write loop from one such machine to 25,000 viewers of 5 KB groups, on two others. One run a row;
the waits are p99, of the better and the worse machine of viewers.

| Burst | The last write returned after | Viewers waited |
|---|---|---|
| All at once | 1.3-2.4 s | 0.96 and 1.6 s; groups queued behind the last burst's |
| Paced over 500 ms | 0.5-4.3 s | 1.9 and 1.6 s; the same |
| Paced over 1 s | 1.0-1.3 s | 1.0 and 1.5 s |

The three made 208,000 retransmission timeouts and 243,000 drops at the sender's own tunnel. So a burst needs about 1.3 s, which is 750 Mbit/s, and the scenario
declares that. Packets are what is scarce, about 50,000 a second. With all channels aligned no relay could keep P2 there for a fault early in a group: the last release, alone
with such viewers, had a raw lateness of 1.3 s at p99, froze 5,119 of them and refused 3,651. The scenario therefore aligns three fifths of the viewers.

| Run | What happened | What changed |
|---|---|---|
| With spares, at 511f6b6 | **Collapse at 230,000 viewers, before any fault, and no recovery in 150 s.** Spares had doubled the handshakes and sessions, to over 5 cores at 17,000 viewers. One relay hiccuped, its viewers left, and within 6 s every relay was dropping packets. Dark viewers dialled 2.7 times a second each. | A crowd spaces its dials, and a crowded relay advises no spares: [site.md](site.md). |
| The same without spares | All 300,000 got in. Killing all 800 active sources froze nobody. A crash froze 276 of its 25,000, and a pause 11,672, with 3,599 skips. Void, as the load ran late in one row of hits. Faults came 18 s apart, so later ones met relays of 32,000 that were out of open files. | Movers get through the handshake queue and use more of the files; load evens out in about 35 s; the scenario waits for that. |

The changes in that last column, and the load's below, have not been run at this size: no machines could be had for it. [crowded-pause.md](crowded-pause.md) has what one machine shows.

**Why the load stalled.** A late process now records what it did meanwhile. In the stalls of the second run it was busy, with 22-58% of the cores of a machine that two shared,
and read nothing from disk. In half of those listed a garbage collection ended within the stall. So the collector is the likely cause, and not hosts that withhold the CPU, as had been guessed. A process has a goroutine for each
stream, and while the collector marks, each that allocates must first help it or wait. The load now collects with no goal, at a drawn share of its memory, in four processes a machine.

## A gateway's lock

Routing, feeds and splicing share one lock. When every track is late, each 10 ms tick looks at all 800, which takes 10 ms. The links then got the lock
once a tick, so the tracks stayed late. It was reproduced with 11,200 stock viewers on 14 relays, by killing one gateway and running the other for a fifth of
the time for 2 s. One run each:

| | Groups skipped | Froze | Hit p99 when the first gateway died | The lock's share of a core, alone with 800 channels |
|---|---|---|---|---|
| Before | 49,876 | 10,220 | 335 ms | |
| Ticks take at most a quarter of the time | 0 | 7,010 | 365 ms | 45% |
| And each link sorts its own messages, outside the lock | 0 | 637 | 196 ms | 32% |

[engine.md](engine.md) has what was taken from under the lock after that.

## Wrong guesses

- That the relay's CPU would be the limit. It never took more than 1.8 of 8 cores on average; bursts of packets were, and then one lock.
- That touching memory in another process first would help the load. The host took it back at once.
- That a hedge "only costs bytes". When bytes are what is short, it is feedback. `scenarios/faults/tight-links.yaml`
  now runs a region's links at about 90% after a gateway's death, and the mesh no longer runs away there.
- That `hitless_groups_skipped_total` rose on every relay. It rose on the three that were paused, and the drill's median left out zeros.

## Open

- **The burst is most of the hit at full size.** The hottest channel's 10,000 viewers on a relay are paced over 500 ms, and a failover that shifts the
  burst shifts them all. A faster network, or a declared `egress`, should take most of that out; neither was tried.
- **A crowded relay's silence still freezes some of its viewers.** It shows only when their group is due, and they then have under a second to move.
  A [spare connection](spares.md) saves the handshake, but the neighbour may still have to fetch the channel from another region.
- **A collapse is now harder to start, but one that is deep enough may not end.** Viewers back off when they are refused. When even refusals are lost, each
  dials about once a second, as it must to find a healed network within 3 s.
- **Gateways should carry fewer viewers than edges.** They refuse newcomers first, but keep no extra room for a dead sibling's feeds.
