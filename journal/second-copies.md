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

`bench/sim -first 1130000000`, at ae1f77f5 and after. The later build also has other changes to dating, which mend about a fifth of the narrow seeds by themselves (counted on 56 shrunk ones).
The rules were tuned on the first 4,000 of these seeds. The last row is from 1140000000, which no change had seen.

| Sweep | Seeds | Failed | Groups skipped | MB between relays | Hit p99 in ms: crash, silent, gray |
|---|---|---|---|---|---|
| Plain | 3,000 | 0, 0 | 1, 0 | 1353, 1355 | 195, 239, 450; then 193, 280, 450 |
| `-crowded` | 3,000 | 0, 0 | 0, 0 | 2041, 2044 | 197, 295, 490; then 195, 295, 490 |
| `-sources mixed` | 2,000 | 0, 0 | 0, 0 | 902, 900 | 213, 231, 605; then 210, 260, 550 |
| `-near`, of the saved scenarios | 3,000 | 8, 5 | 52, 9 | 1252, 1256 | 1670, 1184, 2000; then 1355, 1184, 1030 |
| `-lossy` | 2,000 | 11, 13 | 4, 4 | 904, 905 | 243, 260, 725; then 243, 275, 725 |
| `-floor` | 4,000 | 24, 16 | 133, 81 | 1871, 1874 | 980, 700, 1065; then 985, 540, 880 |
| `-floor -shared` | 1,000 | 8, 1 | 39, 1 | 1099, 1100 | 390, 450, 880; then 360, 465, 555 |
| `-narrow -shared` | 1,000 | 17, 6 | 116, 22 | 1108, 1110 | 605, 840, 1530; then 585, 690, 790 |
| `-narrow` | 12,000 | 190, 117 | 1192, 448 | 5547, 5568 | 1535, 905, 1890; then 1435, 860, 1365 |
| `-narrow`, fresh | 4,000 | 61, 37 | 249, 129 | 1854, 1867 | 1475, 1120, 1895; then 1315, 1210, 1270 |

The aim was a tenth as many failures of `-narrow`, and it was missed. Of the 117, 102 have a link of under 1.5 copies, or under 2 for a source of whole groups, where one copy alone needs most of the 3 s.
The other 15, and the 16 of `-floor`, are overlaps of faults, sparse frames, and joiners who are sent their oldest groups first. Several have a single fault, so the floor is not yet a guarantee.
The silent p99 of plain seeds was 280 ms before this change too, so that rise came with the changes to dating.

In the simulator `tight-links.yaml` now skips nothing. On real processes the two builds ran alternately, beside other work:

| Drill | ae1f77f5 | Now |
|---|---|---|
| `tight-links.yaml`, worst hit in ms | 197, 530, 220 | 192, 172, 498 |
| Its MB between relays | 812, 823, 811 | 811, 810, 811 |
| `starved-gateway.yaml`, longest gap in ms | 2412, 2471, 2393 | 2657, 2526, 3312 |
| Its viewers who moved, and who froze | None | 1, 0 and 481; 3 froze in that last run |
| `narrow-link.yaml`, once: a slow source's hit | 765 ms, 2 froze, and the run breached P2 | 291 ms; the promises held |
| The same: a stall of the source in use | 1081 ms | 1070 ms |
| `link-video.yaml`, once | Targets met | One needless change of source, and 1.5% more bytes |

**The starved gateway may have got worse.** The promises held in every run, and the bad one was not traced. Its moves went on for 8 s, spread as those are that follow word of a slow link.
A starved gateway looks like a slow link to every edge behind it, and moving between those gains nothing. But the simulator's edges send no such word in that scenario, and nor did the relays in three more runs, which met every target with gaps of 2379 to 2459 ms.

## The rules that went, and those that stayed

| Rule | Outcome |
|---|---|
| The back-off after a hedge that fell behind | Gone. One case of it stays as `wouldFallBehind`: without it 200 of 200 seeds near `whole-group-that-is-about-to-come` changed source too often, against 15. |
| `competes`, `deservesLink`, `rescues`, `crowdsHedge`, `mayCrowd`, `waitsWith`, `leavesLinkIdle`, `sourceDelay` | Gone, for the forecast. |
| Three memories of links | One is left, `bottleneck`. `isNoWider` now goes by the failback's record of failures. Without it 21 to 65 of 200 seeds with two overfull links flapped. With it 4 do, where none did at ae1f77f5. |
| `sharesOverfullLink` | Stays. A link that sheds is idle at times, so a spare gets through and wins a group. Without it 2 of 31 groups crossed a link of 80%. |
| No spare across a link where the primary waits (`getsNoRoom`) | Stays. It saves 1.5% of the bytes at the floor, keeps the spare's reports punctual, and is all the protection that a link of protocol 4 has. |
| `looksQuicker` | Stays. Without it a hit with a slow standby was 389 ms, against a limit of 250. |
| `addsNothing` | Stays. It saves 0.2% of the bytes, and no test needs it. |
| The ration of hedges | Stays. No sweep or scenario of the simulator needs it, but it also spares a starved gateway's CPU, which the simulator can't show. That drill was not run without it on a quiet machine. |
| The five tests of lateness | Not merged. The forecast decides only who goes first. |

## What failed

| Tried | Result |
|---|---|
| Changing places as soon as the spare has a group that the primary lacks | It chased groups that could not be in time. The forecast now takes only those that will be fresh. |
| Expecting a silent primary to stay silent for as long again | Two paths of one source took turns, and 40 of 60 seeds near one scenario failed, against 6. |
| No pause after a change of places | Frames still on their way made the old primary look quick, and the two changed back within 100 ms. |
| Changing places when the primary is on a link of its own that sheds | That link stopped measuring and shedding, and 5% fewer groups came. |
| Never changing places while the primary queues on a link of its own | The spare got no room among other tracks' primaries, and `tight-links.yaml` skipped 6 groups. |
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
