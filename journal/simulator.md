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

Passing one range says little about the next: fresh ranges kept bringing new causes. These are not fixed:

| Seeds | Rule | Needs |
|---|---|---|
| 212586, 2064264, 2083663 | P2, P4 | Two counts from 0, seconds apart, at two sources or around a muted track. The later is taken to lag the earlier, for up to 20 s. |
| 2023514 | P3, by 3 ms | A lone source without timestamps, 2.1 s late, with 35 ms of jitter. |
| 2067130 | P2 | A standby that lags by 1.05 s stays active while a source that flapped waits out its hold. Groups keep coming every 2 s. |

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
