# One penalty

**Problem.** The wait before a failback had four parts: a count of failures for each route, which doubled it from 6 s, a count of those that another path had mended, a hold of two minutes after a second stall (`relapse.go`), with an exception after a false alarm, and forgiveness after ten minutes.
A source that came back by a new path had no history, so [edges failed back apart](bugs/edges-fail-back-apart.md).

**Choice.** Each source has one penalty, which is a time (`splice/penalty.go`). It must be on time for that long before its trial. A failure multiplies it by 2.5, within 6 s and five minutes, and it halves every ten minutes.
A stall that follows a stall multiplies it by 24. If viewers keep their source, only the path is charged.

## Options

[recur.go](one-penalty/recur.go) plays each fault for ten minutes at two edges, with 12 seeds from 5,000. The figures are changes of source. No run had a breach, a freeze or a skip.

| Half-life; weight of a failure; of a stall | Before | 5 min; 2; 24 | 10 min; 2; 24 | 10 min; 3; 3 | 10 min; 2; 24 after a stall | **10 min; 2.5; 24 after a stall** |
|---|---|---|---|---|---|---|
| The source stalls, 1-5 s apart | 48 | 52 | 50 | 52 | 50 | 50 |
| Its ingress pauses, 20-60 s apart | 82 | 100 | 72 | 164 | 72 | 72 |
| The same, 1-3 min apart | 146 | 140 | 120 | 172 | 120 | 116 |
| It lags, 15-40 s apart | 72 | 92 | 72 | 138 | 76 | 76 |
| Both ingresses pause | 82 | 90 | 76 | 92 | 76 | 76 |
| It crashes, 20-60 s apart | 178 | 248 | 220 | 160 | 220 | 172 |
| It crashes and has outages | 214 | 156 | 132 | 210 | 216 | 202 |
| One edge's link is cut, and it crashes | 161 | 154 | 152 | 154 | 166 | 163 |
| Groups for which the edges then differ | 9.3% | 19.0% | 18.8% | 10.5% | 4.5% | 9.0% |

One weight for every failure was the first wish. It doubles the changes under recurring stalls. A heavy weight for any stall also charges a silent cut of one edge's link on top of a crash, and puts the edges further apart.
The weights were chosen on these seeds. On 12 fresh ones, from 7,000, the eight kinds had 915 changes where they had 972. Only lags had more: 78 against 70.

Random seeds seldom have two failures of one source, so they show only that nothing else moved. These are 1,500 each, from 9,200,000,000.

| Before, and after | Failures | Skipped | Froze | Changes of source |
|---|---|---|---|---|
| Plain | 0, 0 | 0, 0 | 0, 0 | 1,583, 1,580 |
| `-crowded` | 0, 0 | 0, 0 | 0, 0 | 2,925, 2,915 |
| `-narrow` | 6, 6 | 56, 56 | 20, 20 | 1,541, 1,527 |

Hits were the same, but for crashes: the p99 rose from 132 to 136 ms in the crowded seeds, and the p90 from 232 to 239 ms in the narrow ones.

## Costs

- Viewers stay longer on the standby when stalls are minutes apart: 64% of the time where it was 45%, with pauses 1-3 min apart.
- A source that keeps stalling is tried again in the end. In the first row that was two more changes, and a worst hit of 465 ms where it was 287.

## An outage after a false alarm

At first that counted as a second stall. In `TestARealFailureIsStillMetAfterAFalseAlarm` the failback then came 134 s after the failover, where it had come after 28 s, and the test was lengthened to see it.
An edge learns what a stall was only when the source is back, so it now weighs it again then (`weigh`). The failback comes after 30 s, and the test has its old length.

These are changes of source in recur.go, with 12 fresh seeds from 8,000 and two more kinds. No run had a breach, a freeze or a skip.

| What weighs 2.5 in place of 24 | All ten kinds | Pauses, 20-60 s apart | Hiccups and outages | Stalls of any length |
|---|---|---|---|---|
| Nothing | 1,116 | 74 | 81 | 92 |
| Any stall after a false alarm | 1,366 | 160 | 85 | 120 |
| Any outage of over 2 s | 1,222 | 74 | 149 | 106 |
| **Such an outage after a false alarm** | 1,126 | 74 | 85 | 98 |

The two simpler rules oscillate more. Two brief stalls, or two outages, still cost about two minutes, as they did at c47ae07b. With 600 seeds of `-crowded` and 500 of `-narrow`, every figure stayed the same.

## Edges still differ

Each edge keeps its own penalty, so one that restarts has none. Only the ingress could state one for the whole mesh. It already counts disconnections (`route/local.go`) and finds stalls (`monitor/lapse.go`), and edges already rank an unstable source last.
That was not built. A second crash would then show as `unstable`, and edges would still need their own penalty for paths, and for an ingress that dies.
