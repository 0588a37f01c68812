# Narrow links, and fewer rules in the splicer

## The problem

After [second copies became spare](second-copies.md), 117 of 12,000 seeds of `-narrow` still failed, and two kinds of slow link had got worse. The simulator's links had a queue of their own,
and the splicer had five tests of lateness. The failing seeds were shrunk, and about 35 were traced.

## What changed

| Cause | Change | By itself |
|---|---|---|
| The model knew nothing of bursts | Real and simulated links run `core/sendqueue`. The model's socket holds 200 ms in order; it held 500 ms that could be overtaken. | `-floor` 16 to 15 |
| A link guessed the edge's margin, and could leave out every group for good | `Want.Margin` | With the next three, `-floor` 15 to 9, and `-narrow` to 93 |
| A joiner was sent its whole budget first | `Want.Forgoes` raises `From`. It replaced stopping a feed and starting it again. | |
| One track's second group went before another's first | Bursts take turns by the group | |
| A group that was left out was fetched again | [`getsNoRoom`](bugs/slow-links-lose-more-than-they-must.md) | |
| No hedge was asked between a source's batches | A link counts as full only while frames are coming | 1,488 to 1,370 |
| Every route's catalog went before a joiner's first group | Those of standbys start as spare | 1,488 to 1,300 |
| A source that was already behind got 300 ms of patience | It gets none | 1,488 to 1,402 |
| A spare's rate was unknown until it became primary | Spares are measured and shed too | 1,105 to 1,075 |
| A frame in pieces began again when its feed became primary | It goes on | About 1,075 to 1,023 |

The last five count failures of 2,500 seeds near the shrunk scenarios, so they favour whatever mends those.

## The forecast

`splice/forecast.go` turns each kind of evidence into the time since which a route has owed something. It replaced `slow`, `overdue`, `missesUsualPace`, the old `late`, `tardy`, `reportsLast` and `hedgeOverdue`.
Three tests stay apart. `hopeless` takes only the route's own frames: with the whole forecast, a standby that was numbered ahead cost a group. `working` is about age, and `looksQuicker` compares two routes.
Treating a late standby as a fallback, and not as in trouble, made requests spin.

## The rules that went

Each of 791 conditions in the splicer's and the feeds' decisions was forced in turn, on those of 7,600 scenarios in which that changed its value. Rules that nothing needed were then switched off together, against the tests and sweeps.

| Rules | Outcome |
|---|---|
| `wouldFallBehind` (the last back-off), `wasShed`, `fetchHeadAgain`, `bringsOld`, `noteSurge`, `outpaced`, `lagsBehind`, `witnessOverdue`, `detourAnswered`, and several exceptions | Gone |
| The ration of long shots | Merged with that of detours, [for overload's sake](bugs/reports-keep-a-gateway-overloaded.md) |
| The rations of hedges and trials | Stay. Priority spares a link, and not a gateway's CPU. |
| "Both routes are late" in `keepsGroup` | Put back. No sweep needed it, but on real processes `tight-links.yaml` changed source 114, 242 and 310 times without it, and broke P5 once. With it, one run had 123; ae1f77f5 had 95 and 104. |
| A hedge becomes primary when there are several | Put back, for a seed with three sources |
| Skipping a group that would make the next miss P2's 3 s | Built and deleted: it mended no seed |

## The gauge

In [the world](world.md), a lone source stalls for 5 s behind a link of 1.4 copies.

| Change | Seeds of 16 that fail |
|---|---|
| None | 13 |
| Polling the socket, to leave 8 KB unsent | 9. Deleted: the backlog was in flight, not unsent. |
| Adding what heartbeats take over their least of the last 2 s | Tried on one seed. Every heartbeat waited behind a frame, so the link still seemed wide. |
| Adding up to 30 ms of what they take over the link's least round trip | 0. Kept. |

A router's queue of over 30 ms still makes the gauge overrate a line.

## Results

`bench/sim -first 1130000000`, at 2a768fc0 and 69efab40. The rules were tuned on the first two rows. Each build has its own model of links, and the later one has other fixes too.

| Sweep | Seeds | Failed | Groups skipped | MB between relays | Hit p99 in ms: crash, silent, gray |
|---|---|---|---|---|---|
| `-floor` | 4,000 | 16, 5 | 81, 38 | 1874, 1891 | 985, 540, 880; then 965, 605, 830 |
| `-narrow` | 12,000 | 117, 74 | 447, 319 | 5568, 5604 | 1435, 860, 1365; then 1260, 810, 1175 |
| Plain | 6,000 | 0, 0 | 0, 0 | 2694, 2703 | 175, 255, 450; then 182, 244, 450 |
| `-crowded` | 4,000 | 0, 0 | 0, 0 | 2732, 2760 | 195, 305, 510; then 192, 305, 495 |
| `-sources mixed` | 3,000 | 0, 0 | 1, 0 | 1367, 1377 | 207, 280, 535; then 207, 280, 505 |
| `-near` | 4,000 | 3, 2 | 10, 9 | 1791, 1800 | 1200, 1184, 1030; then 1360, 1183, 1075 |
| `-lossy` | 2,000 | 13, 12 | 4, 2 | 905, 908 | 243, 275, 725; then 246, 275, 570 |

**The aims were missed:** under 19 of `-narrow`, no single fault at the floor, and no more bytes. Just before the last changes 77 failed, and 66 of those were sorted by kind.
28 had a source of whole groups, 18 had frames or batches over 200 ms apart, 17 had a link of under 1.5 copies, and 3 had none of those.
`Result.BeyondAnyMesh` shows that no mesh could pass 5 of the 74. It grants instant knowledge of the fault and no margin for doubt, so more are probably arithmetic.
One at the floor is: if a standby of whole groups trails by 500 ms, the next group can end 2.5 s after the fault, and needs a link of four copies.

The smaller ration of detours has a cost. In the world, the longest gap of `faults/slow-links.yaml` is 2722 to 2906 ms in five seeds, and 2539 to 2585 ms in three with the old ration. Nobody froze in either.
With 800 tracks late, `BenchmarkLateTracks` takes 0.13 to 0.27 cores, where it took 0.34 to 0.70 before the rules went. That is one run of each.

On real processes the builds ran alternately, on a machine that other work kept very busy. The first three pairs of each drill were at af08e16f, and the later ones at 69efab40.

| Drill | ae1f77f5 | After |
|---|---|---|
| 800 sources of 100 kbit/s killed, as in `scale/mass-death.yaml`: worst hit in ms | 278, 345, 226 | 218, 117, 115 |
| `faults/starved-gateway.yaml`, at loads of 87 to 190: groups skipped | 3,959; 4,571 (void); 0 | 5,050 (void); 0, but it broke P2; 5,207 (void) |
| The same, on a quieter machine | 0; 2,324 | 0; 0, and nobody froze |
| `faults/tight-links.yaml`, quieter: changes of source | 103 | 94 |

## The details at 85d7d45d

The manual gives only the outline of these.

**Narrow links**

| Link bandwidth, in multiples of the bitrate | Effect |
|---|---|
| Under 2 | A failover takes as long as the standby's group needs to cross the link. A failback takes up to 90 s: after two trials have found no room, the track moves without one. |
| Under 1.5 | A failover can take over 3 s, and skip groups. A source that sends whole groups at once needs 2, or 4 if it lags by 500 ms. |
| Under 1 | The link drops whole groups to keep the rest fresh. Viewers and sources are told to try another relay. |
