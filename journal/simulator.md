# The simulator

**Problem.** Most mistakes in failover need two events within a few ms of each other, or a join in the middle of a
recovery. Real processes give a few such trials a minute, and don't repeat. The simulator gives about 50 a second on a core.

## Decisions

- **A seed is a script.** The generator writes the same text that a person would. So a failure can be shrunk by dropping
  lines, read, and saved as a test unchanged. Shrunk failures were five to ten lines long.
- **The judge knows the truth, not the relay's view.** Frames carry their source, connection and index. From the script it
  works out which sources could serve each viewer, and for how long they could have. It shares no code with the splicer.
- **Loops are checked on the wire**, by the hop lists in requests and by which feed each frame leaves on.
- **Heartbeats are computed, not sent.** An end hears its peer for as long as the peer runs and the direction isn't cut.
- **One channel.** Channels meet only in link queues and in routing. `bench/routes` covers routing at scale, and drills the queues.

## What it found

The first 1,000 seeds passed 96%. Among the relay's faults, all since fixed:

| Fault | Needed |
|---|---|
| A joiner never left a stalled source | groups shorter than the allowed skew |
| A group that would never be finished held up all later ones | a failover back to a source that had restarted |
| A failback's trial never ended, and carried a second copy for ever | a short or renumbered group during it |
| A source that was late for good stayed "live" for two groups after another came back on time | both faults, 30 s apart |
| A short last group was delivered, though the standby's whole copy was already here | the standby publishing at the edge |
| Viewers moved to a worse source and back | only the best source's path changing |
| Sources that send frames in batches were dropped and taken back for ever | no fault at all |
| A standby's one short group set the period, and made the healthy source look 8 s late | a restart just after a restart |

The batching fault is the lesson. The first encoder sent evenly, as the splicer assumed, and thousands of seeds passed.
One more line in the generator failed 4% of them. Varying what is normal found more than adding faults did.

## 100,000 seeds

| Commit | Failing seeds |
|---|---|
| d4a7bab | 20 |
| f2c4558, with jitter at the encoders | 7 |
| eb026c2 | 5 |
| bed91dc | 7 |
| ef04914, with the strict judge and sources without timestamps | 3 |
| f5a2da2, 7ee7f42, f61282b, f0cc2dc | 0 |
| f0cc2dc, from seed 2,000,000, which no fix had seen | 4 |
| 6d02517, from seed 5,000,000, which no fix had seen | 0 |
| 4072aca, from seed 7,000,000, which no fix had seen | 4, fixed since: 7087347 (P2), and 7002982, 7045039 and 7079345 (P3, by 118 to 467 ms) |
| The same range, with those four fixed | 0 |

Passing one range says little about the next: fresh ranges kept bringing new causes. The last nine, each now a script:

| Seed | Rule | Cause | Fix |
|---|---|---|---|
| 212586, 2083663 | P2, P4 | Two sources restarted from 0, seconds apart. The later was taken to lag the earlier. | The ingress says that the count is its own; see [age](age.md#restarts-from-0). |
| 2064264 | P2 | A track was muted in group 0 of one count, and next seen at group 8 of another. | A count that had barely begun dates no later life, as at the edge. |
| 2023514 | P3, by 3 ms | A late source without timestamps was forgiven 0.1% for its clock, 18 ms in all. | That is held against it too. The error of its learnt period remains. |
| 2067130 | P2 | A source 1.05 s late stayed active. The first guess was the failback's hold. In fact its rival's batches had no timestamps, so their end was put 160 ms late, and the laggard had taught a long transit. | A group ends a gap before the next begins, and one that a rival has waits at most 900 ms. |
| 7002982, 7079345 | P3, by 118 and 248 ms | The earlier source was muted as the later fell behind. Its 20 s as a witness ran from its last whole group, up to a group before it stopped. | A lead within the allowed skew counts for one group more. A greater one does not, so a source that is late for good waits no longer. |
| 7045039 | P3, by 467 ms | A restarted source's first frames waited through a pause of its ingress. The pause was held against groups that ended within 500 ms of it, and at half speed the last one took 750 ms. | It is held against them until one ends on time, for at most 20 s. A source that fell behind during the pause and then keeps pace still looks live. |
| 7087347 | P2 | A stalled source's count was dropped as a witness before it had been compared with the one being delivered. Its route passed for aligned, and group 100036 followed group 27. | Every route's count is compared, witness or not. |

## The strict judge

The judge's excuses were removed together, and 35 of 15,000 seeds failed.

| Excuse | Seeds | Outcome |
|---|---|---|
| An age may be over by the skew | 23 | The relay was fixed; see [age](age.md). The age runs from the earliest source of the last 20 s with the same count. |
| A short group passes if a second fault is near | 2 | A standby whose path broke was not waited for. It is now, and a copy on its way gets up to 2.7 s. |
| `unavailable` is allowed for 1 s after a source counts | 0 | One seed in 100,000 had the next group 40 ms away. The signal now waits up to 1.8 s for a group that is arriving. |
| Any muted source excuses silence | 1 | Only while another track flows. A track whose reports were stuck on a slow link was taken to be resting. |
| `ended` is blamed only for sources that the viewer saw | 9 | Those read were the stricter rule's own: sources out of reach, or back for 30 ms. It now blames whatever the edge or the last ingress lived to see. |
| An undoing allows a return to a source | | Kept: that is a failback. |

[The manual](../docs/simulator.md#what-is-checked) lists what is still not demanded. Telling a restarted relay of earlier losses would
close one of those, at the price of tombstones and a new protocol version.

## The remaining excuses, against the promises

Each was removed in turn, to see what it hides. None is as strict as its promise.

| Excuse | Against the promise | Without it |
|---|---|---|
| An earlier source sets the age for only 20 s | Laxer in the letter, by at most the skew: P3 names no limit. It fits the exception for a source that is late for good. The code allowed 20 s less two groups, and now allows the full 20 s. | With no limit, 2 of 6,000 seeds fail, by 11 and 96 ms, over 20 s after the earlier source stopped. |
| A source without timestamps never runs at half speed | Laxer: P3 and P4 make no such exception. The generator also leaves it out beside a healthy standby, where a relay can tell. | 5 of 20,000 fail with a false `too long`, a real breach of P4. One of them also breaks P2. [Neither is fixed](#half-speed-without-timestamps). |
| It owes no age in its first two groups at an ingress | Laxer, but narrow: a calm run, another source or an earlier group on time still makes the age due. | 0 of 30,000. The generator seldom strikes that early, so this shows little. |
| No blame for `ended` if the edge and the last ingress both restarted after the loss | Laxer: P4 has no exception. The code also excuses a connection that never counted at either relay: one under 3 s old, or out of reach. | 10 of 30,000. Shrunk, three have a source out of reach, and seven have one that came back from a clean exit just as `ended` was sent. None has a lost source, so these seeds don't test the double restart. |

## Half speed without timestamps

Two breaches are open, and the generator still hides both: `fault` in `internal/sim/random.go` writes `stall` for `halve`
if the source is `unstamped`. At 4b6ffd3 without that exception, seeds 3072, 4526, 9154, 10795 and 12736 of the first 20,000 fail.

**A false `too long` (P4).** Frames are stamped as they arrive, so 2 s groups at half speed measure 4 s. The ingress reports that
period, and the splicer finds it over the budget. The right signal is `unavailable`. `hitless play` exits on `too long`, so it
does not resume when the source recovers.

```
links a-b
source main a unstamped
4s halve main for 30s
16s watch b budget 3500ms
```

Here the track is first pulled during the fault. The ingress sees just what a healthy source with 4 s groups and half the frame
rate would send, and for that source `too long` is the documented signal. So no better estimate of the period can fix it.

| Option | Result |
|---|---|
| No `too long` once the track has delivered a group | Fixes 3072 and 9154. The other three still fail. |
| Never `too long`, as an experiment | 1 of 20,000 fails, by the P2 breach below. It takes away a documented signal, from sources with timestamps too. |
| Report that the timestamps are arrival times, and for such a source say `unavailable`, with both figures | Not built, and the likely fix. Version 1 of the protocol refuses unknown flags in `Progress`, so a rolling upgrade needs a version 2. The timescale is no marker, as a real source may use the same one. `internal/viewer` has two checks of its own that need the flag too. A lite-04 source whose groups really are too long would change signal. |

**A healthy standby is taken to be late (P2).** This is seed 4526, shrunk for the other rule:

```
links delay 3ms r2-r0:0
source main r2 cost 2 skew 154ms unstamped
source spare r0 cost 2 skew 369ms jitter 35ms
1.768s watch r2
12.447s halve main jump for 15.336s
12.468s crash r2 for 531ms
```

The viewer plays from `spare` until `main` recovers with a jump. Then `spare` is told that it lags by 4.25 s and 2.25 s for its last
two groups, its whole group is cut, and nothing has resumed 3 s after the last group was due. Those lags are what `liveEdge.bornBy` gives
if it counts back from the new number of `main` by a period of 4 s, the one learnt at half speed. No fix has been tried.

## Where the simulator was wrong

Each of these reported a failure that a relay could not have avoided. The rule or the model was corrected, and no seed was
dropped.

- **A slow link was one queue.** The real one takes turns between feeds, so a catalog passes a backlog of video. The model
  now does too.
- **Age that nobody could know.** A lone source that has been late for 20 s, or is late from its first frame, looks on time.
  The judge now demands the budget only if a source that counts, or a recent group on time, could have told the relay.
- **A short group, when the other source died in the same instant.** The judge now waits to see what the other went on to send.
- **Changes of source** were counted as oscillation, but three sources give three changes for one fault. Only returns to a
  source that was left count now, and with no fault none is allowed.
- **A truncation, a reset or a jump** had no undoing, so the failback after it counted as oscillation.
- **Two restarts at the same number**, seconds apart, are a replay to anybody who sees them. The generator doesn't repeat a count.

Random faults also say little about routing's repair rules: with any one of five removed, the property test still passed,
as a link that comes back resynchronises everything. Each rule now has a test that fails without it.
