# One scenario language and one judge

**Problem.** The drills, the simulator and the core's mass failovers each had a world and a judge of their own, and the first two a language each.
A change in the reading of a promise had to be made three times, and nothing showed where the readings differed. The independent check stays apart,
since its worth is that it shares nothing.

## Decision

The simulator runs a drill's scenario, with any number of channels, and gives the drills' judge the same events. The judge applies all of a drill's rules,
then those that only a run without noise can bear (`exact.go`), and sets aside what no relay could know (`unknowable.go`).

| Option | Why not |
|---|---|
| Judge simulated runs by the drills' rules alone | They allow a skip for each failover, 500 ms in flight and a second to join, and know nothing of cut groups or stray counts. |
| Apply the simulator's rules to real drills too | They are the targets, not the promises. One skip in a failover would fail a drill. |
| Have simulated sources follow the plan's script, as real ones do | The script has no batches, no jitter and no source that waits for its ingress. Every saved case would have run differently. So they report when they were down, and the judge reads that. |
| Give real drills the simulator's excuses | It would loosen them. A drill's schedule is chosen, and can avoid what is unknowable. |

These were weighed, not built.

## The comparison

A throwaway program ran each seed under the old simulator and, converted, under the new. For the comparison both had flaps written as drops,
and the same rule for two slow faults on one link. *Spoilt* runs had one planted fault between relay and viewer, at a random time: a lost group,
a delay of 0.2 to 3.7 s, a cut, a false `unavailable`, `ended` or `renumbered`, hidden signals, or a loss passed off as the end.

| Runs | Both fail | Only the old judge fails | Only the new one fails |
|---|---|---|---|
| 62,000 seeds: plain and crowded, with declared, mixed and guessed sources | 16 | 0 | 4 |
| 16,000 spoilt | 9,064 | 0 | 65 |

1,000 seeds took 22.5 and 24.8 s of CPU before, and 23.2 and 23.0 s after. Of 232 saved scripts, 223 give their viewers the same events at the same ms.
Two differ first in a renumbered group's number. Seven have flaps, whose draws no longer share a stream with the links' jitter.

The old judge looked every 100 ms, so it could count a healed path up to 100 ms early, and miss a wait that was over by less. The new one uses exact times.

## What the second reading found

| Seed | Breach | State |
|---|---|---|
| 1151, mixed | A joiner with a long budget got an old cached group, and then jumped over a hole | Fixed in the relay |
| 28379, crowded | P2: the standby's whole copy, on the only path and 363 ms late, is given up just before it lands | [Fixed](failing-seeds.md) |
| 21030, crowded and guessed | P5: four changes between two sources in the 24 s after a move | [Fixed](failing-seeds.md) |
| 23997, crowded | P5: four changes among three sources in the 16 s after a slow link | [Fixed](failing-seeds.md) |
| 22485, crowded and guessed | None. The judge overlooked a group delivered at the very instant of a fault. | Fixed in the judge |

The old judge owed nothing over a lengthened link, and counted only returns to a source. Its excuses were also silent. Now a sweep counts them:
before the exception for a source that is late for good was taken out of the count, 0.25 to 0.6% of seeds had an age set aside.

## What went wrong

- **It is not less code.** The simulator and the mass test lost about 450 lines, but the judge, the record and the language gained about 1,000. The simulator's
  rules moved more than they merged, and rules that read a finished record are longer than ones that watch a run. Saved cases went from 2,350 lines to 4,300.
- The channel's path breaks ties between routes. Renaming it to `tv/0` changed about 40 saved cases, so a scenario may give a whole `path`.
- Following news of a source in steps of 100 ms missed a source that counted for less, and passed 2 false `ended` in 8,000 spoilt runs. Only the comparison showed it.
- A drill owes a joiner every group after its first. A group that ended while nobody asked for it can't be had, so a simulated run sets that skip aside.
- Catalog frames made the mass test's count of repeated frames fail, as each new feed gets the one group. It counts media, as before.
