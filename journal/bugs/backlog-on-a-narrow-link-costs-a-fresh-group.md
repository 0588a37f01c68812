# A backlog on a narrow link costs a fresh group

**Found by** the check of the promises from outside, once. A developer brought it back with a scenario for `test/promises`.

**How it showed.** A lone source stalls from 12 to 17 s and sends its backlog, over a link of 1.33 copies behind a proxy that queues up to 1 MB.
Playback resumed 4.6 to 13 s after the stall, by the phase. Viewers skipped up to four groups that were sent in time, and stock viewers got `unavailable`.

**Causes.**

1. The link took the whole backlog long before its receiver had measured the rate. Giving a group up freed nothing, and cost the groups that were then left out as well.
2. The receiver believed a rate only after 4 s, in case it was a dip. So it finished a group that arrived too late, and that made the next one late.
3. When the viewer with the longest budget left, the receiver dropped old groups from its cache. Their frames went on coming for seconds, and it shed nothing for frames that it had no group for.

**Fix.**

1. The missing fact was how much is on its way. A lane's writes end in probes, which the peer answers at once, and on a link that has been slow a lane writes only about 200 ms ahead (`link/gauge.go`).
   Live frames show the rate before a backlog comes, so a wide link is not paced and its failovers wait for no answer.
2. The first group after a hole is given up after 300 ms, as a feed's first is, unless it will come with 550 ms to spare (`feed/backlog.go`).
3. Frames of a group that is too old for the cache are a reason to shed like any others.

**Tests.** `TestABacklogOnANarrowLinkCanBeTakenBack` and `TestWritingLittleAheadCostsABacklogAtMostARoundTrip` in `internal/session/link`, `TestABacklogOnANarrowLinkDelaysNoLiveGroup` in the simulator, and `TestSequences/backlog-on-a-narrow-link`.

**Cost.** Two messages in mesh protocol 4, about 25 bytes and a packet back for every 100 ms of a busy lane. If a link recovers while it is idle, a burst in the next 30 s waits one round trip.
A link that recovers within a second of a hole may have given up a group that would have come. That group ended before the outage did, or just after, and the next is not delayed.
The limit was tested in virtual time and through proxies on loopback, not on a real long path. A token bucket that passes every live frame at once shows no rate until its first backlog.

A second tester compared builds from before and after, and found no cost on a healthy link. Where a row has no other note, it is one run each on a shared machine.
Two faults that the limit did cause are fixed: [a starved peer](starved-relay-makes-a-wide-link-slow.md), and [uneven turns](some-feeds-of-a-full-link-get-a-third-of-their-share.md).

| Run | Before | After |
|---|---|---|
| `bench/gateway`, one core, three runs | 6.5 to 8.3 Gbit/s | 8.1 to 8.5 |
| `bench/link` on loopback, two bursts of 200 video groups | 347 and 379 ms | 351 and 333 |
| `BenchmarkMassDeath` on 32 idle cores, victims' p99, median of five | 93 ms | 92 |
| The same on four of them, median of six | 296 ms (135 to 471) | 182 (139 to 281) |
| `resubscribe-burst.yaml` with 12 relays, 200 channels and 600 viewers, worst hit of a gateway's death, two runs | 117 ms | 121 and 126 |
| Ten 3 Mbit/s channels fail over at once across 300 ms, worst hit | 202 ms | 200 |
| A failover 2 s after a link widens from 11 to 100 Mbit/s, across 160 ms | 17 ms | 18 |
| Six failovers of 6 Mbit/s across 120 ms with 1% loss, mean raw lateness | 310 ms | 313 |

On four cores of a busy machine, `BenchmarkMassDeath` first looked worse: a median of 520 ms against 320. That did not come back on the idle machine, nor in seven more runs with and without the limit (320 ms each).
In the four runs that logged it, the limit never applied to the lane that carries those feeds. On the busy machine a channel skipped or stopped in 4 of 38 runs, with every build. The benchmark uses 4 to 8% more CPU in all, which is within its range.

**What is left.** Finding that the backlog's first group is hopeless takes 0.4 s, and 0.3 s more of it is on its way by then. The next group is fetched for viewers with the default budget, so the one after that can come 0.5 to 0.7 s after its end.
A viewer of a lone source with a budget of 3 s allows 0.47 s, and skips it, though it resumes in time. That was so at 2 of 8 phases. A later try in the simulator, at eight phases, skipped nothing that its judge owed.
Leaving out the group before would save it, at the cost of a group for everybody else. 

**Closed since.** A lone source [no longer carries the allowance for skew](late-group-of-a-source-whose-partner-no-relay-knew.md), so that viewer allows 0.97 s. The scenario held with each of 15 seeds, and has lost its mark.

**Considered, and not built.**

| Change | Why not |
|---|---|
| Assume that a group which is given up still crosses whole | Behind a short queue, that drops a group which would have come in time. |
| Pace every backlog until its link has shown room | It slows each failover on wide links by a round trip. |
| Limit only bursts | A backlog that reaches a relay frame by frame never looks like one. |
| Have the sender leave out old groups by the rate from before the stall | It loses them on a link that has recovered meanwhile. |
