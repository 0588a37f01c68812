# Whole relays in virtual time

## The problem

One edge's crash collapsed a region on real machines, and no test on one machine showed it. `bench/packet-drill` came near, but its load collapsed with the relays, so those runs were void.
[The simulator](simulator.md) has no sessions, handshakes or library.

## The choices

| Question | Chosen | Not chosen |
|---|---|---|
| How is a relay paused? | Its goroutines are held by the scheduler. A kill is a pause that never ends, and a shortage of CPU is many short ones. | Stock `testing/synctest` can only freeze its sockets. Its timers then run on, so it is cut off and not paused, and none of the code for waking is reached. Not built. |
| How does a seed repeat? | One goroutine runs at a time, in an order that preemption and the collector don't change, and each has its own random numbers. | Stock `synctest` fixes only the clock. A test near a limit would flake. |
| How is the runtime changed? | About 30 one-line edits and three files, given to `go build -overlay`. Each edit names its place, and the build fails if another Go lacks it. | A copy of the runtime in the tree. The price of the overlay is that a new minor version of Go may need the edits mended. |
| The network | Our own, with TCP in packets. Links and viewers then lose packets in the same queue, and the relay's probes have counters to read. | quic-go's `simnet` has only UDP. |
| CPU | A price for each call on a socket, and for each handshake seen on the wire. Product code needs no hook. | Real CPU time would not repeat. |

The prices were set from a join's 1 ms on TLS and [0.9 ms on QUIC](quic-server.md), its packets included, and from 2.2 cores for 25,000 thin viewers on quic-go.

## What failed on the way

| Seen | Cause and cure |
|---|---|
| Two runs of 7,500 viewers parted at second 73, as viewers began to be shed. | Sessions are in a map of pointers, whose order follows their addresses. Such maps are now walked in the order of assignment. |
| `timers.adjust` took 31% of the time. | The runtime scans its whole heap when a reset timer comes due. The bubble has a heap of its own. Huge pages came at the same time, and the two were not timed apart: 1.05 ms a group became 0.5 to 0.7, on a busy machine. |
| On a narrow link one lane starved until the link went down, or a keyframe took 5 s. | The model kept its window while it repaired losses. It now cuts it as Linux does. |
| A link that grew by 1.8 s then lost 42 groups. | The model took slow segments for lost ones, and never undid that. It now knows which sending arrived. |
| The judge blamed stock viewers on TCP for 24 skips after a loss of power. | They had no way to know. It now owes them nothing until they notice, for 30 s at most. |

## Beside real processes

The worst hit in ms, from one run of each, on builds a few commits apart.

| Scenario | Fault | Real | World |
|---|---|---|---|
| `edge` | Kill; pause; power off; restart; drain; isolation | 216; 253; 250; 253; 8; 100 | 207; 246; 246; 244; 5; 112 |
| | Starved; and its end | 192; 12 | 135; 134 |
| `last-resort` | A link lags by 300 ms; ingress starved; transit starved | 302; 155; 140 | 307; 149; 134 |
| `narrow-link` | The standby stalls | 1,112 | 1,142 |

When that link lags by 900 ms, nobody freezes behind a proxy and 15 do in the world, where TCP itself sees the longer round trip.

## The collapse of 2a768fc0

Twelve relays, and one crashes. One seed a line.

| Scale | Core's speed | Stolen, at most | `egress` set | Result |
|---|---|---|---|---|
| 1/100 | 8% | none | No | Nobody froze. |
| 1/40 | 20% | none | Yes | 2 froze. Newcomers were refused from 38 s. |
| 1/40 | 16% | 50% | No | **533 untouched viewers froze**, and they skipped 43 groups. |
| 1/40 | 12% | 50% | No | **Dark before the crash:** 14 of 7,500 playing at 58 s, and 78% at 82 s. |
| 1/8 | 80% | 50% | No | 11 movers froze. |
| 1/8 | 50% | 40% | No | **2,828 untouched viewers of 34,375 froze.** |

So the nominal share of a machine, 20% at 1/40 and 100% at 1/8, does not collapse. The real ones also spend cores on their network, on 800 channels and on the collector, and half the nominal speed is nearer to them.
No setting was found in which a healthy region goes dark at the crash, as the real one did. The world shows the mechanism and catches regressions, and a pass in it does not predict one at full size.

Overloads can't be scaled by the core's speed. A library dials by the size of its relay's crowd, so 625 viewers dial about as often together as 25,000 do. At 1/40 both overloads went wholly dark, and two thirds or more played after 30 s.
The tests give each relay a whole core, an eighth of the packets and a port of 20 Mbit/s.

## What it has found

- A link that comes up on a busy relay measures a long round trip, and sends 8 MB of padding. That counted as forwarded load, and cut the relay's pace to a tenth. At 1/40, 329 viewers froze after an edge woke, and 3,032 after a gateway did.
- [Two cases on slow links](bugs/slow-link-that-drops-packets.md) that proxies hide.
- [Stock viewers refused at a gateway](bugs/full-gateway-refuses-stock-viewers.md), and [a freeze at a drain](bugs/viewer-freezes-at-a-crowded-drain.md).
- Not traced: in one seed of `successors/real-bitrate.yaml` about 1% of groups came up to 0.5 s late with no fault, at a steady pace. So that drill is held only to the promises.
