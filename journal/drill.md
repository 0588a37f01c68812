# Judging the promises from outside

## The problem

One tool has to judge 15 viewers in CI and 1.5 million on a hundred machines, with the same rules. A raw record of the large run is
1.5 million viewers × 140 groups × 2 (application and wire) × 32 bytes, about 13 GB, and all records together had to fit in 50 MB.

## Where to judge

| Option | Size at 1.5 million viewers | Verdict |
|---|---|---|
| Ship every event | 13 GB, by arithmetic | No. |
| Histograms of delivery time by channel, group and relay | 800 × 140 × 60 cells at most, and each shard has most of them | Too large still, and "usual lateness", freezes and skips per failover are properties of one viewer, which a cell has lost. Not built. |
| Judge each viewer where it ran, and ship sums | 21 KB a process with 15 kinds of fault, measured | Chosen. |

Judging in place needs every viewer process to know what the sources sent. So sources follow a script that is a pure function of the
scenario (`Source.Emit`), and the judge reads the same function. What a source sends while it is behind its script is set aside. The price is that
a run cannot be judged again under new rules; each counter-example carries its viewer's twelve nearest events instead.

The one-machine drill starts its sources and viewers as child processes with the same subcommands, so the code for many machines runs in
every test.

## Sweeping the position in the group

A sweep by repetition costs a fault and a failback, about 20 s, for each position. Staggering the channels' group boundaries puts one
fault at as many positions as there are channels, and separate sets of channels take separate faults at once: 15 faults of sources at 10
positions take 50 s, where repetition would take 50 minutes.

The first stagger was wrong. Phases of 0, 20, ... 80% reported a hit of 4 ms for a killed source with an 80 ms round trip, because the
standby's copy had been fetched long before the group was due. Only the last round trip of a group shows the hit. One channel of a staggered
set now always meets a fault at a round time just before its last frame.

## Who counts as affected

Taking it from the schedule alone needs a model of failback holds, which would copy the relay's logic. The judge takes the viewer's relay and
source from its last delivery before the fault, which cannot depend on who suffered, and the rest from the schedule.

## Where the judge was wrong

| Reported | Cause | Now |
|---|---|---|
| `unavailable` 3.5 s after a source returned | It returned mid-group, so no whole group existed yet. | A returning source gets two groups. |
| A hit of 417 ms for draining an ingress | The draining relay counted as down, so the due time came from the standby, which led by 417 ms. | The source that supplied the group counts too. |
| P2's clock missed in a random schedule | The group had ended before the fault at the source that supplied it, and after it at the other. | The group must end after the fault at both. |
| Groups out of order on the wire, on an overloaded machine | Each stream is read on its own goroutine, and the transport doesn't tell their order. | At first, groups read within 25 ms, plus the process's own lag, were sorted. That still reported P1 over TLS at scale: one goroutine can wait while the timer that measures lag runs on time. It also hid a real swap within 25 ms. QMux now numbers the streams as they finish, which is exact. Only QUIC keeps the window. |
| `ended` 165 ms after one of two finished sources returned, in the soak | The judge looked for the exit at two instants, and this one lay between them. | Any exit that lasted into the previous 3 s counts. |
| The crash of one edge touched 125,000 of 150,000 viewers, which diluted the p99 and loosened their target | After any earlier detour, every relay counted as on the path. | Not one whose neighbours are all linked to each other. |
| The viewer's own relay survives seven faults well | Viewers had moved away at the first and stayed. | The scenario alternates between the edges. |
| A needless switch of video while the audio of its source was still stalled | The judge looked only at the latest fault. | Any lasting fault counts, but it must be one of the source that was left. |
| A false `unavailable`, when a renumbered source that viewers had taken up went back to its old count | The signal was `renumbered`, and right: no source had the viewers' count. | A source that counts differently can serve only a viewer who has subscribed anew. |
| Every relay's count of skips rose | The median was over the relays whose count was not 0. | The others count as 0. |
| Skips on a line of 1.3 times the bitrate | The line's buffer was shrunk after connecting, under loopback's 64 KB segments, and TCP stalled for 200 ms at a time. | Both are set before connecting. |

## When the load runs late

Any timer over 250 ms late used to void a run. With 150 processes and 275 s that always happened, so no large run said anything.

| Option | Verdict |
|---|---|
| A higher limit | It would count the load's stalls against the mesh, or excuse everything. |
| Set aside from 100 ms | A hot channel's burst is 4,000 viewers × 77 µs, so a process on 4 cores comes near that every 2 s. Not built. |
| Set aside from 250 ms, near the stall only; void by share | Chosen. Smaller lags count against the mesh, which can't flatter it. |

A late source is harder, since viewers are judged where they ran and the parts never talk. Keeping each finding by channel and time, to
subtract at the end, makes a record grow with the trouble, and can't undo a maximum or a count of distinct viewers. Instead each frame
says when its process last ran late, in six bytes taken from the label, so frames kept their size. One viewer's frame informs its whole
process about every source at that ingress. If no such frame arrives, nothing is set aside.

The first rule was too kind: a stall of 300 ms excused a freeze of 17 s that it merely overlapped. Now the spoilt time must cover the
excess. A hit is set aside whole, since the window's quiet groups would otherwise score it.

Stopping the sources' process for 2.5 s, and later the viewers', gave 24 skips and 40 freezes. All were set aside, and the run was void at 31%.

The rule sees only the load's lateness. Five drills at once on six cores gave `tight-links` 592 skips with 0.64% set aside, since the relays were short of
CPU before the load's timers were 250 ms late. Alone on those cores it had none.

## What it found in the relay

| Finding | How it showed |
|---|---|
| In stream delivery, the next group of a leading source was opened while the standby still owed the one that had been reset, so viewers skipped it | Only with a truncated group and a lagging standby: 2 of 12 viewers, every time. Kills hid it, since a dead source opens no next group. |
| A stock viewer on a line slower than the channel got neither a group nor a signal | P4, for 43 s |
| A cold track's first group is dated by the active source alone, so a joiner can get it too old by the standby's lead | P3, at 4.155 s, for 1 viewer of 120 |
| An edge's memory rose by a tenth over a soak, which had been read by eye as flat | Judged by quarters, its live heap rose from 28 to 34 MB, and was levelling off. Each track kept the last group that it had sent to a QUIC viewer, and that group's 60 frames kept 60 slabs of 8 KB. The first guess, a standby's cache, was wrong. Without it: 19.2 and 19.6 MB. |
| A stock viewer's FIN waited behind another track's group, on a line that had just slowed | P3, at up to 9.6 s, in `faults/mixed.yaml` |
| Chromium's tab crashed when the relay died | 8 of 81 browser tests, on a null pointer at one instruction; none of 48 without its `WebSocketStream`. Silencing the console did not prevent it, and forcing collections did not provoke it. Probably the test that once hung, since a wait on a page had no limit. |
| With an idle timeout of 5 s, a QUIC client noticed its relay's restart after 7.5 s | 58 skips among 40 stock viewers. Its own keep-alive had started the timeout afresh, and without that none skipped. A stateless reset changed nothing (58; 56 with 20-byte connection IDs): quic-go answers no packet as small as a keep-alive. The relay's socket now does. |
| Stock QUIC viewers who had dialled a paused relay noticed its later restart only after 12 to 20 s | The timeout is never under three probe timeouts, which follow from that handshake's round trip, and a viewer that only acknowledges never measures it again. A timeout of 3 s, and keep-alives every second, both failed. Crediting each stream at once, as the drill's client had before, cured it. That is the client's doing: other stock clients may take as long. |

## What the load costs

A viewer costs the load generator 95 µs a group on TLS and 340 µs on QUIC (15,000 and 7,500 viewers, on a busy machine). Garbage collection
was a fifth of the profile, mostly as assists inside the burst, so viewer processes were made to collect less often. That failed on 60 machines: the heap grew during the run, a first touch of memory cost
3 s a gigabyte there, and three load machines stalled for seconds. A viewer process now touches its heap before the start, and collects only at that limit. The burst
decides the number of machines: one channel's viewers are all due at one instant, and every other channel of the largest scenarios is
staggered for that reason.

A profile of 10,000 viewers on TLS, with 5 KB groups of 60 frames, on 4 cores of a busy machine:

| | Cost | Of which |
|---|---|---|
| A group | 77 µs | Reading frames in the library 20%, TLS and the socket 17%, the scheduler 17%, checking every byte twice 8% |
| A dial | 0.73 ms | Key exchange 36%, two signatures 18%, connecting 15% |
| A viewer | 44 KB, stacks included | Its record is 64 bytes a group |

So the drill's own share is small, and the rest is what a real viewer does. Remembering that a certificate's chain was verified would save a
tenth of a dial, but the hook for that isn't told an IP address, so the load would no longer check whom it sends its token to. Sharing
session tickets or key shares would flatter the relay. Neither was done. When 3,300 viewers moved at once, their dials alone took 0.6 s
of 4 cores, and the hit was 662 ms: a load machine needs cores for the moves, not for the groups.

## What cannot be drilled on one machine

A relay's wall clock cannot be stepped: a static Go binary reads it through the vDSO, so preloaded libraries don't reach it, and time
namespaces don't cover it. The scenario declares the step and leaves it to the operator.

## The details at 85d7d45d

The manual gives only the outline of these.

**Drills**

It exits with 0 if every promise held, 1 if one was breached, a relay crashed or the drill could not start, and 3 if the run was inconclusive: incomplete, or late. Missed targets don't change the exit code. Use an idle machine, because relays that are short of CPU breach promises.

The report lists [hits](../docs/guarantees.md#targets) for each fault and class of viewer. `RAW` is the worst lateness with no allowance for bandwidth, and `GAP` is the longest time between deliveries. An HLS viewer is judged [by its playhead](../docs/drills.md#hls-viewers). Any other *froze* if a group came over 1 s later than its best so far.

**When a run is incomplete**

A run is `VOID` if any of these is so:

- No viewer got a group, or a fault did not strike before the end.
- A take, or a fault of a relay or link, began or ended 1 s late. For a shorter fault the limit is its length, and at least 250 ms.
- A record of viewers, sources or relays is missing. A drill of a running mesh has none of relays, so it can't use `flat`, takes, or faults of relays or links that aren't `outside`.
- A relay started over 3 s late, or did not answer on its admin port for that long, and no fault explains that.
- The machine could not carry the packets of the viewers' lines as fast as they came, for 2 s.


If the drill's own sources or viewers fall 250 ms behind, or are held up for a third of a second in which a host withheld a third of their machine's cores, results near that time are `SET ASIDE`. The report also gives the skips and freezes with nothing set aside. The run is inconclusive if that hides any harm, and `VOID` if it covers over 2% of viewing time or 10% of one fault's hits.
