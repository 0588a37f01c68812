# One grace

**Problem.** Four things decided how long a late source keeps its group: a wariness of an hour after a false alarm, a second tracker of brief stalls with limits of five and ten minutes (`stalls.go`), the pace of a slow source (`sinking.go`), and short budgets (`shortbudget.go`).
The proposal was one grace in place of the last three: the viewers' earliest deadline, less the time that their second copies need, within the targets for hits.

**Choice.** That was built, and is worse. It is kept as [a patch](one-grace.patch). What was adopted is one function for the grace, and one count of false alarms that decays as [the penalty](one-penalty.md) does (`splice/grace.go`).

## The grace from the deadline

The core is not told how long second copies need, so the patch reads that from the environment: 0 for an idle edge, and 1.6 s for a full one. A source is left as soon as its frames are further behind than the grace, if a standby has overtaken it.

| | Before | From the deadline | **One count** |
|---|---|---|---|
| 1,500 plain seeds from 9,200,000,000: failures | 0 | 1, idle or full | 0 |
| Gray hits there, p90 and p99 | 138, 370 ms | 173, 410 ms (full: 405) | 138, 370 ms |
| Both ingresses pause for 0.2-0.9 s: changes of source in [12 runs of ten minutes](one-penalty/recur.go) | 76 | 383 | 76 |
| Groups for which two edges had different sources, in those | 0% | 34% | 0% |
| The worst hit in those | 637 ms | 470 ms | 637 ms |
| Tests of short budgets that fail | 0 | 5 | 0 |
| `TestAFullEdgeLeavesASlowSourceInTime` | Passes | Passes | Passes |
| Lines | | -191 | -17 |

"Before" has the penalty. The failing seed, 9200000617, changed source before any fault, and was not traced. The patch was not swept on narrow links.

Each file answers a question that a deadline does not:

- **Recurring stalls need a grace over the targets.** Within them, two slow hosts take turns for ever. The price is the hit in the table.
- **A pace is known before any grace is over.** Without it the full edge still passes, since the fixed age has left it more time, but gray hits are 35 to 40 ms worse. That would buy about 40 lines.
- **Short budgets choose the source, and not a wait.** A source that trails by 0.6 s is never late, and yet of no use to a budget of 2.5 s. No grace moves a track off it.

## One count

Both trackers followed the source that was last dropped. One waited until it was on time again, and the other only for the group that it lost. Now that group alone decides: under 900 ms late is a false alarm, and under 450 ms the long grace would have done.
One such alarm gives the long grace for half an hour, where it was an hour. Two that are close give all that players have, for about ten minutes.

All eight kinds of recurring fault gave the same figures as before, and so did the plain and narrow sweeps. The crowded one had two changes of source fewer.
