# The last failing seeds of declared sources

**Problem.** Under the merged judge, five known seeds failed with aligned sources that declare. Two further rounds of sweeps found eleven more:
7 in 200,000 seeds from 300,000,000 and 301,000,000, and 4 in about 90,000 from 320,000,000 and 321,000,000. None was about dates.
The last section has the last round.

## Faults of the relay

Each shrunk scenario is a test. The last column counts failures among its neighbours (`-near`), before and after.

| Seed | Cause | Change | Neighbours |
|---|---|---|---|
| 28379, 301005572, 300070240 | A hedge ended after 2 s, with its copy nearly whole. | It has until the group is overdue. | 240 of 500, then 0 |
| 330010575 | The same, on a link that lags by 540 ms, so that the copy was overdue. | If the active route has lost the group, it has as long as its frames come. | 0 of 100 after |
| 301005572 | With both routes late, the rival had to lead by 450 ms, however long viewers had waited. | The grace also runs from the last delivery. | 368 of 500, then 0 |
| 261064592, 261071403 | Over a link with a round trip of 0.8 s, routes came 2.4 s after the link, and `unavailable` came in between. | One round trip less, and the splicer is told that routing is catching up. | 385 and 421 of 500, then 0 |
| 23997 | The pause between two changes of source ran from the first decision, not from its first group. A failback stopped at the second-best source. | Both. | 249 of 500, then 0 |
| 21030, guessed | Two sources had flapped, and the dearer's damping ended first. | Damping alone moves nobody to a dearer source. | 146 of 200, then 0 |
| 301011551, 301091432 | A fresh group was passed over to spare viewers a change of source, though they had nothing, or had seen no change. | Not then. | 299 of 500, then 0 |
| 300060003 | A transit feed replaced its open copy with a fuller one, which aborted it downstream. | It extends the copy. | 49 of 200, then 0 |
| 320003254 | A trial that could not pass, as its source looked jerky, carried a second copy for minutes. | Reports show that without a trial. | 0 of 200 after |
| 321022572 | A working path was left for one whose reports had caught up, but not its frames. | The new path must be out of trouble. | 0 of 100 after |
| 300097975 | Each planned path had a slow link, and two detours had both. | A link weighs the square of the failed paths that share it. | 108 of 200, then **5 of 100** |

What was tried first:

- Keeping a hedge while it is out of trouble. One that sends in batches looks slow as soon as its link lags, and 2 of 500 still failed.
- Waiting for a route without shortening the opening. On paper that only moves the signal to a time when it is no longer true. With both, 6 of 500 still failed that way,
  since the route's newest whole group was stale. So a route that was waited for has 1 s more. A library viewer gives up by itself at 8 s, and gains less from that.
- Weighing a link by the number of failed paths. The right path then tied with those already tried, and nothing changed.

## Faults of the checks

| Seed | The check asked for | Now |
|---|---|---|
| 261051688 | Playback within 3 s, though the only path died 0.9 s after the fault. P2 needs a path. | Some path must last until 1 s after the group was due, or to the end of the 3 s. |
| 320022164 | Three changes of source at most, where three groups in a row were each whole at one source only. P2 forbids the alternative. | A change doesn't count if its group ended before the latest fault, and was spoilt at the source in use. |
| 300084520 | A moment without second copies within 32 s, where damping and holds let four edges try a source one after another. | The simulator looks for 16 s more. |

## Left open

[slow-paths.md](slow-paths.md) takes these up, and the skipped sound below.

Seed 321013723 has a link that carries 90% of the channel for good. Playback stops for 6 s or more at a time, and the fresh request to the other source is what gets through, so the
source changes each time. That is no failback, but the judge was left as it is. Asking the same source afresh would be the fix.

The last round failed 0 plain and 4 crowded seeds of 100,000 each, against 3 and 4 in the first. So the aim of none is missed, and each round of crowded seeds still finds new kinds.
All four also failed before these changes. Only 330010575 was fixed, and no sweep has run since.

## Undeclared sources

A source that rests through most of its period held the standby's group for 1 s. The first guess was that the standby's finish was dated by the period, and a change to that did nothing.
The record showed a failback in the very group before. Every change of route forgot the skew, and allowed 650 ms. A failback now keeps what its trial measured, and the hold
in `odd-source-stalls` with seed 74 fell from 0.99 to 0.32 s. In the first group after a *failover* the skew is still unknown.

The 12 skipped groups of lite-04 audio remain unexplained. The switch was for lateness, after the active source's groups had bunched for 0.3 s. The splicer skipped three groups without
waiting for them, and viewers with budgets of 3 and 4 s alike dropped the next nine. That fits the earlier source's cached groups being dated seconds too early for a moment. It does not fit a slow drift
from one of its dead lives, which was the first guess. The simulator can't have a skew of more than a group, so it could not replay this.

## Mixed sources

With `-sources mixed`, 3 of 10,000 seeds from 240,000,000 failed before these fixes, each by a source that gives no births. That sweep was not repeated.

## The sweep at d24189b3

Six sweeps of 100,000 seeds from 6,100,000,000 (plain, `-crowded` and `-sources mixed`, each with and without `-lineup`) failed 14 runs, on nine seeds. The judge was not changed.
The last column counts failures among 200 neighbours of the shrunk scenario: at b1cbac16, before these changes, and after.

| Seed | Breach | Cause | Change | Neighbours |
|---|---|---|---|---|
| 6100029006 | Spin | A lagging source's trouble kept a new path from replacing a withdrawn one. The move was begun and called off at each frame. | A path that has all the old one's frames takes over. | 60, 76, 0 |
| 6100063615 | Spin | Each time the primary route was dropped, all the others were primary for one step. | They stay as they were. | 4, 14, 0 |
| 6100010374, 6100069237 | P3, by up to 124 ms | A restarted edge had never heard of the earlier source. The Go library tells a new ingress that it had a partner, but the simulated one did not. | To the model | 122, 122, 0 and 124, 124, 0 |
| 6100004727 | P4 | A muted track's first whole group was dropped as possibly old. A real session knows from pings that it is new, but the simulated one did not. | To the model | 163, 163, 0 |
| 6100076946 | P4 | [A source with no clock reconnects often](bugs/single-frames-are-dark-after-a-reconnect.md). | Open | 147 each time |
| 6100064416 | P5 | [A link carries 90% of the channel](bugs/overfull-link-changes-source-or-wastes-room.md). | Open | 11, 115, 115 |
| 6100097907 | P5 | The same | Open | 200 each time |
| 6100009721 | P2 | The same | Open | 198 each time |

The changes to the model mend nothing in a relay. A stock source remembers no partner, so without a line-up or a cost it still meets that P3, which is a [known breach](../docs/guarantees.md#known-breaches).

Afterwards, 3,000 seeds of each sweep from 6,200,000,000 all passed. Of 2,000 from 1,130,000,000, `-narrow` failed 13 and `-floor` 1, both before and after.

## The sweep at 80fb27ac

Six sweeps of 50,400 seeds from 7,100,000,000 failed on three seeds. 7100029800 and 7100040898 are [mended](bugs/overfull-link-changes-source-or-wastes-room.md), along with the last three in the table above.
7100007840 is [open](bugs/two-overlaps-resume-just-late.md).

## The sweep at a0d9eab6

Six sweeps of 101,200 seeds from 7,200,000,000 had four failures, on three seeds. 80fb27ac fails the same seeds. The [first](bugs/old-word-of-a-backlog-keeps-a-detour-idle.md) and the [second](bugs/whole-group-is-passed-over-until-playback-is-late.md) have since been mended.

| Seed | Sweep | Breach |
|---|---|---|
| 7200010044 | `-crowded` | P4: playback did not return after a signal (`TestPlaybackReturnsOverADetourAfterAnotherLinkWasOverfull`) |
| 7200086153 | `-lineup`, and `-sources mixed` | P2: resumed late |
| 7200087990 | `-sources mixed` | P1: a short group was delivered, which another source had whole. It passes with a line-up. |

## The sweep at 30b9a990

Six sweeps of 2,000 seeds from 8,860,000,000 had two failures, both `-crowded` and both P5. In 8860001828 [two overfull paths take turns](bugs/overfull-link-changes-source-or-wastes-room.md), as they do at 62320af6.
`-narrow` failed 25 of 6,000, and so does 62320af6. `-floor` failed 1 of 2,000 (P2), and `-lossy` 2 of 1,000 (P5). Those were not traced.

A few commits earlier, 6,000 seeds of `-narrow` from 8,830,000,000 had 38 failures, where 62320af6 has 36. Seed 8820001801 of `-sources mixed` [started a newcomer on a stray count](bugs/cold-edge-starts-on-a-stray-count.md), as 62320af6 does too.
Its only other edge was behind a choked link. Sweeps in between found [a flag that was echoed](bugs/edge-and-ingress-echo-a-flag-for-ever.md).

## Two saved scenarios pass by their seed

Deleting mesh protocol 5 joined a link's first two adverts into one. That moved the simulator's random numbers, and two saved scenarios failed. The adverts are now sent as the released build sends them, and both pass again. But that is luck:

| Of seeds 0 to 39, those that fail | At c47ae07b | With one advert |
|---|---|---|
| `first-viewer-while-a-slow-link-returns` | 3 | 6 |
| `unstamped-whole-groups-outlast-jitter` | 6 | 8 |

In the first, the round trip is 1.3 s, and a joiner's first group reaches its edge at an age of 3.8 s and is not served. `TestAFirstViewerBehindASlowLinkGetsItsFirstGroupWhateverTheJitter` is marked. The second has guessed timing, which is frozen.

## The details at 85d7d45d

The manual gives only the outline of these.

**Results**

These are at 30b9a990, with `-first 8860000000`. [The journal](failing-seeds.md#the-sweep-at-30b9a990) has the failures, and larger sweeps of older builds.

| `go run ./bench/sim` | Seeds that failed |
|---|---|
| Plain, `-crowded` and `-sources mixed`, each with and without `-lineup` | 2 of 12,000 |
| `-narrow` | [25 of 6,000](bugs/failover-on-a-narrow-link-resumes-late.md), of which no mesh could pass 5 |
| `-floor` | 1 of 2,000 |
| `-lossy` | 2 of 1,000 |
| `-events`, `-shared`, `-operated` and `-takes` | None of 1,000 each |

100,000 seeds take about an hour of CPU.
