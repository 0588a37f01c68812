# Finding the one good path among slow ones

**Problem.** Crowded sweeps still failed 3 or 4 seeds in 100,000, and `slow-links.yaml` had a gray hit of 708 ms against 600. A fresh sweep from 400,000,000 failed three, and all three had two or more
slow links. So did two of the five that were open. `-with 'slow link'` runs only such seeds, which finds them about twelve times as fast. The simulator reproduces the drill's hit (713 ms), so one
tool served for both.

## The missing fact

The edge treated every silence alike, since it might be the source's. It gave each route 350 ms to answer, one after another, and only watched a detour until that had reported.
But mostly some path has already reported that the source finished the group, since a slow link passes a report where it can't pass frames. From then on a hedge has only to send what is there.

| With that known | Worst hit of `slow-links.yaml` in the simulator, at seven positions of the fault |
|---|---|
| Before | 637-725 ms |
| A hedge has 220 ms. Detours avoid the paths that are really in doubt, and go only to sources that may have the group. | 505-590 |
| A path that was behind before it went silent is left, where it used only to lend one group. | 505-590, and 696 where a third link was cut |
| A route that reports 150 ms after another path is not counted on. | 466-590 |
| A new detour to such a source is asked at once, on the larger ration. | 433-524 |

What lost:

| Tried | Result |
|---|---|
| Count on no route once viewers are waiting, and ask all that have the group | 537-675 ms. Three copies of each group spent the ration, and the next group found none left. |
| No new detour while one that looks healthy has not been asked | 541-659 ms, and a fifth more changes of source. A detour looks healthy until it carries. |
| No ration once a hedge is overdue | No change |
| Rounds of detours every 200 ms throughout | No better than doing so only in a hurry |

Having each relay advertise a queue on its links was not built. It changes the protocol, a link that carries nothing has no queue to show, and routes would move with load.

## The other seeds

Each shrunk scenario is a test. The last column counts failures among 200 neighbours, before the change and after.

| Seed | Cause | Change | Neighbours |
|---|---|---|---|
| 330002566, 400016050, 400029250, 400054874 | The search above | | 108, 106, 117, 82; then 1, 2, 0, 1 |
| `two-slow-links-cross` | The same. A detour's first report showed it behind, and the next still waited. | | 7, then 0 |
| 330062712 | A finished source's lead was forgotten after 20 s if a pair was left. | The exception is gone. | 97, then 0 |
| 330003485 | A source that trailed by 500.7 ms bounded no doubt, and one at 500 all of it. | The second limit is gone. | 183, then 0 |
| 251099843 | A standby backed off for 16 s to spare the active route, which was local. | It waits only until it is punctual, unless the two share a relay. | 71, then 0 |
| 411284127 | It backed off for a lateness that it had had before. Its group then waited 450 ms for a route 1.4 s behind. | Neither. | 147, then 0 |
| 411050118 | A new feed's first report came behind its cached groups. Without it the route had no pace, and could not be slow. | The report goes first. | 0 after |
| 411212981, 413838350 | `unavailable` came between a route's report and its frames, or a catalog's frame and its end. Sending the report first had opened these gaps. | Both are waited out. | 111 and 109, then 0 |
| 410012057, 402025250 | A source that sends in batches got a whole gap more, after a short batch or a pause of the edge. | It is judged at the end of each batch, and a pause earns 350 ms. | 0 after |
| 412243366 | At a frame a second, a group was taken to be due up to a second late, for several groups. | What is usual falls at once to within 150 ms. | 125, then 0 |
| 412372930 | After a full link, each source had other holes, and each hole changed the source. Dropping the backoff above made that four times as likely. | A hole that is too late for players is passed over. | 34, then 1 |
| 412321424 | A route that had just taken over got 350 ms to answer, while another had the group. | Not once the group is 220 ms late. | 1 after |
| 402043637 | A group waited 450 ms after a change of source that viewers had never seen. | Only after one that they saw. | 17 after, with a round trip of 1.3 s |

These still fail. They came from 60,000 seeds with two or more slow links, which stand for about 500,000 crowded and over a million plain ones.

| Seed | What it has |
|---|---|
| 412213591 | A round trip of 1.2 s, and a stall 1.8 s after the link lagged. The judge runs P2's clock from the lag, and no answer could come in time. |
| 412170946 | A first viewer behind a link with a round trip of 1.6 s that is coming back. The judge allows a path 3 s, and opening it takes 8. |
| 412164038 | A joiner at a frame a second, whose source is 1 s late and whose standby is behind a slow link. It plays evenly, 9 ms outside the simulator's rule. |
| 413023407 | The edge leaves a link that lags for one that carries 90%. That shows only as the group ends, and the way back takes 500 ms. |
| 413375290 | Both paths carry half the channel for good. With a 10 s budget, groups get through from each source in turn, which the judge calls oscillation. |

## Beyond the default sweeps

| Run | Failed | Cause | Change |
|---|---|---|---|
| `-sources mixed`, 30,000 seeds | 22, then 8 | In 14, a failback took the skew from when groups began. A standby that sends batches without timestamps seems to begin late, so the source that had just been taken back looked late and was dropped. | The ends of groups count too. |
| `-budget 3s`, 10,000 crowded | 15, then 2 | The allowances left 500 ms, and "nearly stale" began 630 ms before the end. A group that was on time lost to any that came a moment sooner. | It is waited for until it is due, if it will be fresh then. |
| `-budget 3500ms`, 10,000 crowded | 0 | | |
| `source-pairs.yaml` on processes | A silent hit of 496-545 ms in most runs, against 236 for the last release | Channels whose sources both fail had spent the ration, so a standby that had the group was asked only when it was overdue. | A route that is long silent counts as lost: 198 and 206 ms. |

"Then" counts only the seeds that had failed, run again. The two at 3 s lose groups to the allowance for an unseen source, behind links that lag by half a second. The eight mixed ones were not examined; seven failed before any of this work.

## When no path is fast enough

Seed 321013723, with an only link at 90%, passes since these changes, and so do its neighbours, of which 93 in 200 failed. That is mostly because nothing gets through. The queue grows to the budget, and from then on each group
expires before its end. On real processes, a link at 90% for 65 s delivered 10 groups of 34 from one source, and 4 from two.

[The patch](slow-paths-backlog.patch) has the edge stop carrying until the backlog has cleared, and go on with a group that has yet to begin. Shares of groups delivered over two minutes, in the simulator:

| The link carries | One source | With the patch | Two sources | With the patch |
|---|---|---|---|---|
| 97% | 44% | 90% | 13% | 13% |
| 90% | 16% | 70% | 6% | 6% |
| 70% | 4% | 21% | 4% | 4% |

These changes made sources take turns more often on other such links: 31 of 60 neighbours of 500018122 fail where 1 did, and 33 of 40 of 511060235 where 7 did. Restoring the backoff for a route that
was late already only moved the failures to 321013723. Commit aa6aac5 held the source for a minute once each had fallen a second behind on one path, which left 1 in 100. **It was wrong, and was reverted.** Sources that lag or stall in turn
look just the same, and viewers then stayed on the bad one. Seed 510093355 and the independent check each showed that within 20 minutes, after 9,000 seeds aimed at it had passed.

The patch was left out, since it does nothing for a pair. A hedge puts 2 to 4 s of the standby into the same queue, and withdrawing it takes nothing back out. A fix needs a link to drop what a withdrawn request has queued,
and the simulator's link to drop expired frames as the real one does. Shedding whole groups at the sender after a shorter wait would be simpler, but it would also shed the bursts of a mass failover.

## Sound without timestamps

The skip in `source-flaps` was put down to groups dated too early for a moment, with no cause. The simulator shows the same with 40 ms groups, 30 ms of jitter and a source that has been killed once.
A dead source's count tells the time for 20 s, carried on by a period. That period is the median of seven gaps between arrivals, and read 31 ms where it was 40. So 17 s later the live source looked 4 s old, for as long
as the reading lasted. The earlier guess, a slow drift, had been rejected because the error came and went. It is a drift whose rate changes with every report.

For undeclared groups under 250 ms, a count is now carried on by no less than the mean over the longest run seen. Failures among 300 neighbours fell from 12 to 1, and that one passes since. Not carrying such
counts on at all would be simpler, but a late survivor would then pass for live. The run on real processes was not reproduced, so this is its likely cause and no more.

## The sweeps

Every sweep of 100,000 declared seeds, each on a new range. The aim of no failure is missed.

| First seed | Build | Failed |
|---|---|---|
| 400,000,000, crowded | Before | 3, all since fixed |
| 401,000,000, crowded | 8aa7484 | 0 |
| 402,000,000, crowded, stopped about halfway | With the fixes for batches and reports | 2, both since fixed |
| 500,000,000, crowded, stopped early | 8b86571 | 1 |
| 510,000,000, crowded | aa6aac5 | 3, one by that commit's own fault |
| 511,000,000 | fb9555d | 2 |
| 530,000,000, crowded | 76d01ec | 1 |
| 531,000,000 | 76d01ec | 1 |
| 540,000,000, crowded | 8af092d | 5, which all fail at 76d01ec too |
| 541,000,000 | 8af092d | 0 |

The crowded failure at 76d01ec was a needless move away from a damped source, and back when its damping ended. The rule against that compared the cost of the path in use, which had been planned
for a standby and was not the source's cheapest. It now compares the cheapest that the edge holds.
