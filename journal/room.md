# One measure of room

**Problem.** Admission, strain, two pacers and a loss detector were separate controllers, and nothing ran them in virtual time. They refused newcomers at a third of the cores, and did not notice
a full port: at 70% of one, without `egress`, the relay had learnt a pace of 8 Gbit/s and broke P2 to P4. Its probes allowed 20 ms, which is all that the port queued, and its pace grew by half each second.

**Choice.** Package `room` keeps the schedule of second copies for the worst fault, and learns what the port and the cores do. It replaces admission, strain, the pacers and the loss detector.

QUIC's packing and the rest between handshakes follow the runtime's run queue, which the Room is told of. Packing's floor is the Room's slow core, and no longer a constant of its own.

| Left outside it | Why |
|---|---|
| The trials of stream delivery | They time one viewer's line, and are what keeps P2 for it at 1.3 times the bitrate. |
| Timing the garbage collector | It acts on the runtime, and decides nothing about viewers. Thin channels still go in bursts. |

## Finding the port

Each probe carries the slowest port at which it would have found no queue: the highest of (bits since s) / (time since s + 20 ms) over all earlier times s. Only the
convex hull of the sends matters, so that costs a few comparisons. Behind a token bucket of 1 Gbit/s, whose payload is 956 Mbit/s, the figure parts probes sharply. One second of a drill:

| The probe's figure, Mbit/s | Under 850 | 850-950 | 950-1,050 | 1,050-1,200 |
|---|---|---|---|---|
| Late, of those probes | 0 of 47 | 1 of 47 | 57 of 139 | 56 of 68 |

(That run had 10 ms in place of 20.) The rate is the split with the best likelihood. Poor lines fail probes at every figure, and so move no split.

| What went wrong | Seen in | Mended by |
|---|---|---|
| Short bursts gave rates up to twice too high | Drills | 20 ms in the figure, since BBR spreads each send and the bucket lets 4 ms through |
| An overfull port's few lucky probes raised the rate, to 5.5 Gbit/s | 500 viewers joining in 1 s | A rise needs each eight probes in a row to fare well |
| That crowd was in before any probe had reported | The same | A slow start on the load. Refusing the last of them afterwards was built first, and breaks P4. |
| A port of 6.8 Gbit/s on loopback | 1,500 viewers | Resends that the receiver reports as needless are no loss, and one hiccup's probes are no proof |
| A relay with 40 thin viewers refused movers | `faults/edge.yaml` | The idle time between bursts had counted as a backlog |
| The cores filled to 95% | Simulation | A group's fixed work had been counted for each batch when learning, and once when admitting |
| The rate stuck at half the port | Simulation | A trial in a burst too short to tell had counted as failed. A failed trial had cut the rate. |
| Relays stayed slow for 30 s after a storm of handshakes | 12 relays of 25,000; the cause is inferred, and the cure only simulated | A rate well below a recent one is tried again at once |
| Timestamps that count frames made a track seem to fill the relay | The independent check | Births have the last word on the period |
| 62% of viewers aligned counted as all | By reckoning | Bursts are laid out by phase |

A port that drops before it has queued 10 ms is the weak case. Only loss tells of it, 300 ms later, and lossy lines mask that. In simulation with half of the lines poor the relay
filled as little as 26% of such a port, and never too much. Bolder trials found more, and dropped up to 14% of a test's packets.

## Rates that were too high, and one that was false

A relay once filled 84% of its port. A trace of the rate showed it with half the viewers stock, in two runs of four, and each then broke P2 when every source died.

| Cause | Change |
|---|---|
| Whole groups that begin together have figures of over twice the pace, and pass, since their connections spread them out. The rate leapt to 2.3 Gbit/s. | A probe shows no more than the pace at which it was sent. |
| On a jammed port most probes below the rate fail too, so failures above it passed for chance, and it rose. | Chance is taken from the lower half of those probes. |
| Newcomers came in at 5% a step while a queue stood for seconds. | The load stops growing for 500 ms after 32 late probes in a row. |
| A pace 9% too high lasted for 9 s. Its queue formed only at the end of each 220 ms burst, where 29% of probes were late, and a cut needed 60%. | Above half load 20% is enough, and the cut is to the median of those probes. |
| In simulation, a small port that drops early failed every probe alike, and filled to 93-105%. | While no rate is known, a backlog sets one from 55% full. |

Nine such runs then filled 75-79%, and kept every promise. Dropping the probes above the pace was tried first. That also dropped the failures after a trial, and trials grew too bold in a tenth of a test's runs.

On `lines/lossy.yaml`, with no port at all, a relay found one of 532 Mbit/s. Every newcomer overshoots its own line, and newcomers start together, so loss did go with the figure.

| Rival, 500 seeds | Overfilled | Filled too little |
|---|---|---|
| Before | 2 | 11 |
| A viewer's first group is no evidence of loss | 3 of 300 seeds, to 110% | 10 of those |
| First groups are fitted by themselves | 0, with the backlog's rule | 17 |
| **A limit must explain the losses better than being a first group does** | 0 | 8 |

With all the changes, 14 of 500 seeds fill too little, all with poor lines. Two fill to 80% and 86%, and refuse two movers each.
Judging trials by their likelihood found short queues' rates sooner, but dropped 14% of a test's groups.

## A crowd on a new relay

The readings of the cores took 10 s to reach the truth, since a joining crowd's own costs are in them, and half of a stock crowd was refused meanwhile. Yet its first burst had gone at 24 Gbit/s, against the 8 that were assumed.
Work that both begins and ends within 200 ms is a lower bound on the cores' speed, whatever the lines, so one burst now raises the figure. Newcomers wait for it, and for a load that is still doubling, for up to 6 s.

Timing the cipher at the start was begun and dropped. It says nothing of the kernel's share, or of a neighbour on the same core.

No figure can follow a machine that slows later. On a shared one a core fell from 9.1 to 6.0 Gbit/s after 1,311 stock viewers were in, and P2 was breached.

## Refusals that took the port's time

With 500 viewers asking for a port that carries 250, the death of every source broke P2. The suspects were a rate found too high and the rule that skips second copies, and it was neither.
A turn books its write before it starts, and a newcomer's books a whole group, 6 ms of that port. A refusal gave the time back, but the other runners had gone to sleep on it, and the pacer
makes up for only 4 ms. There were over 200 refusals a second. A refund now wakes a runner.

| `port-overload.yaml` with all joining in 1 s, and every source killed twice; three runs each | Breaches of P2 | Skipped | Raw lateness p99 |
|---|---|---|---|
| Before | 41-56 | 95-117 | 1.1-1.3 s |
| After | 0 | 73-75 | 0.8 s |

The simulation could not show it, since it has one runner and decides admission outside the turns. Booking nothing for newcomers was not built: every runner could then start a whole group at once.

## Refusals on thin channels

One run of 5,000 thin viewers on two cores kept 135 newcomers waiting, and its logs were not kept. Its lateness stopped at just 0.9 s, so the first guess was a false port rate. On loopback a thin group
is one packet, and 18% of such probes were late, because the answer waits for the reader. They are now no evidence of a queue. But no false rate was seen in six more runs.

`join-storm.yaml` then showed the same refusals with the room half empty. They came from the handshake queue.

| Build | Newcomers kept waiting | Refusals | Lateness p99 |
|---|---|---|---|
| The first release | 23 | 2,500 | 0.35 s |
| With `room` | 119, 185 | 3,700-4,000 | 0.5-0.8 s |
| Handshakes no longer rest for the turns of other newcomers | 8, 44 | 1,900-2,300 | 0.4-0.5 s |
| **And a newcomer's wait is predicted from 512 turns, not 64**, which had been those of one burst | 0, 0 | 1,000-1,100 | 0.4-0.5 s |

That load also costs more CPU than in the first release: 4.8-5.0 s in 16 s against 4.2-4.5, two pairs side by side. Half of the difference is not the sends. The ingress was near enough to count as a
neighbour, so the edge kept asking viewers to move to a relay that they do not list. With 80 ms between the two it is 4.1-4.3 s against 3.9-4.0. In a profile the rest is spread over the engine's
shards, the finishing of QUIC's streams, and wake-ups.

## Limits

The limits on the cores, and the failing seeds, have changed since: see [bugs/full-core-that-slows-breaks-the-promises.md](bugs/full-core-that-slows-breaks-the-promises.md) and [bugs/port-is-underrated-for-half-a-minute.md](bugs/port-is-underrated-for-half-a-minute.md).

| Limit | Tried | Outcome |
|---|---|---|
| Movers, on the cores | 90% | On a shared machine the measured use drifted from 80% to 90%, and half of a dead neighbour's viewers were refused. It is 97%. |
| Movers, on the cores, again | 97% | A relay fills at its quickest moment, and then drifts. In two runs of three it refused 45-63 of 400 movers, who skipped. The first eighth more may now go to 108%. |
| Newcomers, on the port | 80% | With the rate found 6% too high the port filled to 81%, and the death of every source broke P2. It is 79%, and the last of it fills slowly. |
| Newcomers on QUIC | 80% of the cores | 520 a core got in. Its work is done after the turn, in no order, and both runs broke P2 and refused movers. It is 60%. |
| Movers, on a rate found under a light load | That rate | On a busy machine's loopback a relay at 4% of its cores refused 2,500 dials. They now get four times the rate. |

Not built: reading the interface's speed, which virtual ones misreport and which says nothing of a cloud's policer; and a confirmation of every batch, which would cost a read for each write.

Open: `Pack` books one batch for a library viewer's whole second copy, so those are paced too loosely on QUIC.
