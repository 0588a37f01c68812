# What a crowded relay's pause still costs

**Problem.** The changes in [site.md](site.md) were made after the only two runs of a region at full density. No machines could be had to run it again: twelve requests over
three and a half hours were refused, the last for three machines. So the region was modelled on one machine, in two ways.

| Model | Keeps | Loses |
|---|---|---|
| `scale/region-small.yaml`: 8 relays of 2 cores, 50,000 viewers | Viewers a core, and so the queue of handshakes | The network is loopback, and the load saturates its 16 cores in each burst. |
| `scale/region-ports.yaml`: 12 relays behind ports of 19 Mbit/s, 6,000 viewers | A burst of 0.8 s through a real queue | Cores are idle, and a crowd of 500 spaces its dials less. |

Neither has the limit on open files, which had many movers refused at full density.

## Did the changes help?

`region-small.yaml` up to the edge's pause, on an idle 32-core machine; three alternating runs. 511f6b6 is the build that collapsed, and keeps spares.

| | 511f6b6 | 28d3737 |
|---|---|---|
| Promises | Held once; **void** twice, once with P2 breached | Held in all three |
| Viewers who skipped | 315, 0, 0 | 0, 0, 0 |
| Who froze at the pause, of 6,400 | 19, 16, 16 | **1,169, 745, 499** |
| Who froze at any other time | 124, 0, 571 | 0, 0, 0 |
| The pause's hit, p99 | 755, 715, 740 ms | 1,090, 1,025, 980 ms |
| A relay's CPU, of two cores | 39-44% | 26% |

So the site is steadier without spares, and a pause is 300 ms worse. That is the price that was expected.

## Where a pause's second goes

| Step | ms |
|---|---|
| The relay's allowance for a turn that is late in a burst | 290, and an eighth of the viewer's usual wait |
| The viewer's grace for the relay's word | 200, and more where that word has been late |
| The handshake, among 900 at each neighbour | 50 to 500 |
| A standby that once led, and so set the player's clock | Up to 200 |

A death just before a viewer's turn can't show sooner than the turn, so more signs of life would not help the worst case.

## What was tried

**Half the allowance, 125 ms for 250** (e53c325). Three alternating runs, four of the six on a host that withheld its cores. The candidate also had the change below.

| | Before | With it |
|---|---|---|
| Viewers who froze | 178, 1,891, 760 | 4,264, 2,983, 107 |
| Dials in the 2 s after the move | 619 in the one run with freezes then | 6,458 and 4,463 in two runs of three |

The movers made their new relays' bursts later. Those then owed thousands of signs of life in mid-burst, sent them late, and lost their own viewers. That is how the collapse began, so the allowance stays.
Of the three runs before, one skipped 15 groups and was void. Another **breached P2** with nothing skipped, and its record was not kept. The likely case is a viewer that heard from its relay just before the pause,
has 290 ms left for its move, and makes it in its neighbours' next burst.

**A mover keeps its place in the burst** (bad6a55). A mover is served late at its new relay, which uses up margin that its player had. So relays told each viewer its place, and it asked the next relay
for the same. `region-ports.yaml` with `--egress`, alternately:

| Viewers who froze | Without | With |
|---|---|---|
| A crash, then a pause | 8, 7, 5 | 2, 7, 6 |
| A crash, then every source stalls | 1, 3 | 0, 0 |

That is too little for a new field on the wire and in both libraries, and it was taken out. The guess had been that earlier movers were most of those who froze. But a mover's slot is already no later than
the middle of such a burst.

**Not built: a second opinion by datagram.** A late viewer would ask a neighbour whether it still hears the relay, which needs no grace and no handshake. Browsers can't send one.

## Every fault, on the last build

The whole of `region-small.yaml` at 8983c34, three times, on a slower machine: the relays used 34% of their cores where they had used 26%. **All three were void**, since the load ran up to 470 ms late.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| P2's 3 s breached, for viewers | 101 | 6 | 4 |
| Groups skipped, of 3.8 million | 0 | 6 | 0 |
| Froze: all sources die; an edge crashes | 0; 1 | 0; 0 | 0; 0 |
| An edge pauses; drains | 2,770; 3,255 | 1,087; 0 | 404; 0 |
| A gateway crashes; pauses; drains | 243; 1,326; 41 | 290; 2,692; 1,075 | 400; 2,650; 0 |

The first breach after each fault was a viewer on QUIC. In the third run it was the case guessed above: it had a group 108 ms before the pause, and asked a neighbour 3.13 s after that group.

A drain moves 2,000 viewers a second whatever the site. For seven neighbours of two cores that is six times the load that it is in the real region, and in the first run it made one of them late enough to lose its own
viewers. Pacing a drain by the site's cores is the obvious next step, and was not tried.

## Also seen

- A port of 15 Mbit/s that is two thirds full, and whose rate the relay is not told, froze 10 to 50 of 6,000 viewers in each group with no fault, and breached P2 and P3 at the pause (743fb2c). Told the rate, the relays refused a tenth of
  those viewers instead. At 19 Mbit/s the rate that a relay finds is 8% too high at the median. A relay that small has few probes to go by; at 76 Mbit/s the median was right. This is open.
- When the load itself is short of cores, a site collapses and stays so, because every dial costs the load a handshake too. Five such runs were void. They show nothing about the relays.

## A smaller region

`scale/region-tiny.yaml` has the 3,125 viewers a core of `region-small.yaml`, on six relays of one core. Each of these is one run.

| Where | Result |
|---|---|
| In virtual time, with `machine: {cores: 1}` | Every promise held through all seven faults. Nobody skipped, and one viewer of 18,750 froze, just after a drain. Most hits missed their targets. |
| As processes, on 18 cores that other work was using | Void. The load ran 23 s late, and most viewers were dark for most of it. It has yet to run on an idle machine. |

That run also showed 194 breaches of P3, and they were not traced. So half of the scenario was run twice more as processes, with three relays, 9,375 viewers and its first three faults, and the load again short of cores.

| The load ran late by up to | Groups that seemed stale | Of those, not explained by the load's lateness |
|---|---|---|
| 52 s | 1,382 | 0 |
| 19 s | 21,389 | 0 |

The load notes a group when its own goroutine reads it, so a late load ages every group. That makes the load the likely cause of the 194. It is no proof: both runs were void, and that much lateness would hide a real breach too.
