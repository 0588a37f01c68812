# A second copy takes only the room that the first leaves

## The problem

A hedge and the active route shared a narrow link as equals, so the edge had to predict whether asking would do harm. It had a back-off, five tests and three memories of links, and still lost groups.
`faults/tight-links.yaml`, run in the simulator, skipped 5,207 groups and changed source 620 times after one gateway died.

## The design

| Part | Where |
|---|---|
| A want is primary or spare, and a shared one is primary if any part is | `wire.Want`, `feed.Feed.merged` |
| A lane has a queue for each class. Spare messages go only while no lane has primary ones waiting, in its queue or in its socket | `link/spare.go`; the model is `simnet/throttle.go` |
| The primary route need not be the active one. Changing places cuts no viewer's group and changes no source, so it can be undone | `splice/forecast.go` |
| Every change of the active route comes from `choose` | `splice/choice.go` |
| An edge that loses ground at a link tells its viewers and the source | `splice/behind.go` |

Spare frames that arrive prove that the primary's are not waiting at a shared link. That is how the edge tells a slow source from a full link without a memory of either.

The simulator and the real link don't share their queue. The real one orders bursts before classes come into it, and putting that into the model would have changed every saved scenario.

## Results

In the simulator, `tight-links.yaml` now skips nothing, and changes source 96 times. Of `-narrow -first 1130000000 -seeds 12000`, 190 failed and 124 do.

## The rules that went, and those that stayed

| Rule | Outcome |
|---|---|
| The back-off after a hedge that fell behind | Gone. One case of it stays as `wouldFallBehind`: without it 200 of 200 seeds near `whole-group-that-is-about-to-come` changed source too often, against 15. |
| `competes`, `deservesLink`, `rescues`, `crowdsHedge`, `mayCrowd`, `waitsWith`, `leavesLinkIdle`, `sourceDelay` | Gone, for the forecast. |
| Three memories of links | One is left, `bottleneck`. `isNoWider` now goes by the failback's record of failures. Without it 21 to 65 of 200 seeds with two overfull links flapped, against 1. |
| `sharesOverfullLink` | Stays. A link that sheds is idle at times, so a spare gets through and wins a group. Without it 2 of 31 groups crossed a link of 80%. |
| No spare across a link where the primary waits (`getsNoRoom`) | Stays. It saves 1.5% of the bytes at the floor, keeps the spare's reports punctual, and is all the protection that a link of protocol 4 has. |
| `looksQuicker` | Stays. Without it a hit with a slow standby was 389 ms, against a limit of 250. |
| `addsNothing` | Stays. It saves 0.2% of the bytes, and no test needs it. |
| The ration of hedges | Stays. No sweep or scenario of the simulator needs it, but it also spares a starved gateway's CPU, which the simulator can't show. The machine was too busy for that drill to tell. |
| The five tests of lateness | Not merged. The forecast decides only who goes first. |

## What failed

| Tried | Result |
|---|---|
| Changing places as soon as the spare has a group that the primary lacks | It chased groups that could not be in time. The forecast now takes only those that will be fresh. |
| Expecting a silent primary to stay silent for as long again | Two paths of one source took turns, and 40 of 60 seeds near one scenario failed, against 6. |
| No pause after a change of places | Frames still on their way made the old primary look quick, and the two changed back within 100 ms. |
| Changing places when the primary is held up on a link of its own | That link stopped measuring and shedding, and 5% fewer groups came. |
| Asking for a standby 300 ms sooner when frames are slow | One seed of 4,000 was mended, for more bytes. |
| Writing spare frames half as far ahead as primary ones, by the lanes' own gauge | Primary frames waited 1.1 s. Where heartbeats share the line they wait too, and that gauge takes their wait off, so it overrates the link. Spares have a gauge that goes by the least round trip, and primary frames wait 290 ms at most in the link's tests. |

The lanes' own gauge still overrates a line whose router queues without bound: in a test network with no congestion control its limit rose from 29 KB to 300 KB in a second. On a line that pushes back, two lanes' frames came for 0.67 s after they were withdrawn. It was left as it is.

## The cost of late tracks

A track in trouble was stepped at every tick, with up to 16 routes. It is now stepped at a tenth of the time that it has been in trouble, and at least every 100 ms, besides news and deadlines.
Dating also does less for each route. The changes were measured only together, by `BenchmarkLateTracks` in `internal/check/sim`. It ran beside other work, so only the ratios mean much.

| Cores for 800 tracks | ae1f77f5 | Now |
|---|---|---|
| No fault | 0.11 | 0.08 |
| Both sources stall | 3.13 | 0.38 |
| Both run at half speed | 4.88 | 0.78 |
| Both of the edge's links are full | 3.69 | 1.07 |
