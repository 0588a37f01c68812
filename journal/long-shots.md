# Detours that all cross the relay at fault

**Problem.** In `faults/starved-gateway.yaml` a gateway dies while the region's other one runs a tenth of the time. With the released relays everybody played on. At 8b7ea5a all 1,604 viewers
went dark until the gateway recovered, with about 1,200 moves, in every run. No promise broke, since the judge counts such groups as ones that nobody could serve, so the drill still passed.

## The cause

Every route of every track was late, so each edge looked for detours. The mesh has plenty, since they can wind through the sources' region, but all of them cross the starved gateway.
A feed is shared only by requests with the same hop list, so each was a new feed there, with its own reports and, once hedged, its own copy of the media. That made every route later still.

The release allowed a relay one detour for each track. [Slow links](declared-time.md#slow-links) needed several rounds, so that became eight, on the reasoning that a detour is only watched.

| Evidence from a collapse | |
|---|---|
| Traffic towards the gateway | 3 MB/s, where one copy of everything is 1.1. It then read next to nothing for 2 s. |
| An edge's CPU | 1.4 cores, against 0.5 before. The splicers took 62% of it, and nearly half of that was the search for detours, which costs more with each path tried. |
| The same build with no detours | Everybody played on, with 16 moves. |

## Options

Drills are single runs of a shorter copy of the scenario, on 13 cores of a busy machine. The last column is the simulator's worst hit when a sound, only gateway has four ways out and the best
three fall to 1 Mbit/s, with 128 channels. There the detours through the gateway are just what is needed.

| | Starved gateway | Three slow ways out |
|---|---|---|
| Before | Dark | 453 ms |
| No detours | 16 moves | Not run |
| Charge the ration before the search, so that searches in vain spend it too | Held, with 789 moves | Not run |
| A ration of a quarter of the tracks for *long shots*: detours that begin with the links that all working routes share | 0 and 129 moves | 252 groups skipped |
| The same, going by the planned routes only, and paid back when a detour takes over | 0 moves | 1,638 ms; 19 viewers froze |
| Half of the tracks | 574 moves, with the load itself 300 ms late | 1,238 ms; 5 froze |
| **One for each track** | 65 moves | 453 ms |

An edge can't tell a slow gateway from several slow links beyond it, except by trying. So long shots are not forbidden: those that do good pay for more, as hedges do. Detours that
leave the shared links keep the large ration, and `slow-links.yaml` is unchanged by it. The links' own silence was no use as a signal, since this gateway's pauses of 180 ms are too short to make one quiet.

Three full runs of the chosen rule lost no group and gave no signal, with 491, 30 and 378 moves.

## What it costs, and what is left

- With five of an only gateway's six ways out slow, a track needs more than its share. The worst hit of 64 channels rose from 722 to 1,248 ms in the simulator, and three viewers froze. None skipped.
- Viewers still move in vain, to neighbours behind the same gateway. The release moved none.
- When both gateways are starved, the planned routes share nothing and the large ration applies. That held in its one run, since each gateway has half the load.

## Wrong guesses

- That movers made their new edges open feeds for hundreds more channels. Each edge had all 400 before the fault, and fewer during it. The moves followed the collapse.
- That an ingress's 2,847 source subscriptions, against the release's 200, were churn from the collapse. The count rose faster before the fault than during it.

## Looked at again

The scenario of five slow ways out is that of `TestDetoursThatDoGoodGetThroughTheOnlyGateway`. Its worst hit is now 702 ms, and nobody froze in it or in 20 runs nearby.
Twice the ration gave 646 ms, with a quarter more changes of source. That is no cure for anything, and it is the load that the ration is there to prevent, so it was not kept. The moves in vain were not looked at again.
