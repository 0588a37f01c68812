# A stalled load must not feed itself

**Problem.** In three runs of the region on virtual machines, one to four of the 48 load machines stalled, and over nine tenths of the harm was on them. One lost three of its four cores for 4 s,
and then stayed busy for 15 s or more while its viewers moved and dialled. The judge set most of that aside, but still counted up to 2,212 viewers there as skipping.

**How it was reproduced.** `bench/stalled-load`, [as it then was](load-cost.md), runs 25,000 of the region's viewers as four pinned "machines", and lets one run for 15% of the time for 4 s. The figures are from an idle 32-core AMD EPYC, with two cores for each 6,250 viewers.

| One run each, before any change | Result |
|---|---|
| Two cores, no stall | Every promise held, and nobody froze |
| Two cores, running 25% of the time for 4 s | Still collapsed when the run ended, 28 s later |
| Two cores, 8% | Recovered after 14 s |
| One core, no stall | Collapsed as the viewers joined |

So 6,250 viewers need over one core, and two leave no room for a stall. The collapse sustains itself: every viewer of the process finds its group overdue and dials, the handshakes take the cores, and so the next group is overdue too.

## Options

| Option | Verdict |
|---|---|
| Let the library wait longer after its own timers ran late (`maxDrowsy`) | Not tried. It would slow a real viewer's move for the sake of the test rig, and a real viewer's handshake starves nobody. |
| Always limit the dials under way | Not tried. Dials to a silent relay would hold the places, and the rig would soften the rush that it is meant to cause. |
| **From a stall until no dial waits, start one dial a core at each probe that is on time** | Chosen. It acts only after 250 ms of lateness, when results are being set aside anyway. A dial that is no longer needed leaves the queue. |

Alternately, three runs each:

| | Without the brake | With it |
|---|---|---|
| The last harm, after the stall's end | Never ended, in 28 s | 4 to 6 s |
| Groups skipped, counted or not | 70,061; 72,885; 74,484 | 10,996; 9,805; 9,392 |
| Dials from just before the stall | 45,968; 50,581; 50,167 | 18,155; 18,865; 17,411 |
| Viewer-seconds set aside | 184,681; 183,645; 184,719 | 65,786; 58,008; 47,344 |
| Skips that the judge counted | 3,611; 3,501; 3,654 | 35; 3,906; 3,129 |

The judge makes no allowance for the brake's wait. It needed one hook in the library, `Mesh.BeforeDial`, since QUIC on shared sockets had none.

## Timers miss a machine that runs in short bursts

The last row did not improve. The benchmark stops a process for 170 ms at a time, so no timer is 250 ms late until a backlog has built up, while groups already wait in sockets. A host that withholds cores does the same.

So a process also counted as late in each second in which its host withheld a third of the machine's cores, by `/proc/stat`. That is the line that, drawn after the region's runs, separated 94 to 99.8% of the harm.

**That alone was too eager.** On a host that withheld 35 to 49%, it voided small drills whose timers were all on time. So the process must now also have been held up for a third of that second, in waits of 50 ms or more.
The rule is fixed before any further run. The limit of 2% of viewing time stands, a run in which harm was set aside is still inconclusive, and the report prints the skips and freezes with none set aside.

**Not measured.** A signal is no stolen time, so the benchmark can't show this rule's gain. It has a test with made-up readings. In the [region's](region.md) run AK, with a core for each 1,050 viewers, it and the timers set aside 1.7% of viewing time, mostly for late sources, and one freeze.

Summing the timers' lateness over a second, with no stolen time, was the other way. It was not built: sound load machines run timers 50 to 130 ms late in each aligned burst, so it would also set aside load that the drill itself causes.

## Before a run

`hitless drill machine` keeps every core busy for 10 s, and fails if the host withheld a sixth of them in any second. It predicts little: 41 of the 47 load machines that passed it before run AK later lost over a third of their cores for a second, and so did 11 of the 12 relays'.
