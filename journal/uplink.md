# A publisher's second copy is spare

## The problem

A publisher sends a second copy during a move and across a cut. Both shared its uplink as equals, until one had waited 400 ms. By then the burst was in the line's queue,
so on a line of under twice the bitrate [a drain skipped groups](bugs/drain-on-a-narrow-uplink-skips-groups.md), and [a pause or a cut took up to 8 s](bugs/publisher-fills-its-uplink-with-its-own-copies.md).
The missing facts were the line's queue and rate, and what the mesh already had.

## The design

`policy/supply` is a pure state machine, and `client` asks it before each write.

| Fact | Where it comes from |
|---|---|
| The queue and the rate | A probe follows the bytes before it, so its answer acknowledges them. While there are two copies one follows every quarter of a window. Released relays answer these too. |
| What the mesh has, after a crash, a pause or a drain | The last relay's acknowledgements, less 0.3 s. A relay with no viewer of the channel knows nothing, so the next one is not asked. |
| What the far side of a cut lacks | Its relay says how long it has been on that side. |

- Each group is primary on one connection. Spare bytes go while no primary byte waits, and keep the queue to 60 ms. A stalled connection's bytes don't count as waiting.
- The last 1.5 s are still offered, but as spares: viewers who leave the same relay may lack a group that it had. On a narrow line they are dropped within 0.6 s.
- A backlog is measured as it goes, and given up if it would arrive over 3.7 s old, or 3.92 s once half of it has been sent. Throughput counts only once it has stopped rising, so slow start is not taken for a narrow line.
- A lasting copy is given up if it has fallen behind the first for a second.
- A relay that has said nothing at all for 0.5 s and a round trip is silent. That took 0.8 to 1 s.

## What it gains

In virtual time (`TestNoSingleFaultOnANarrowUplinkBreaksAPromise`), with a round trip of 50 ms and ten positions in a 2 s group: the longest time from the fault to a group that ended after it, and the groups skipped in all.

| Source and line | Fault | Before | Now |
|---|---|---|---|
| Frames, 1.5 times the bitrate | drain | 2.62 s, 0 | 1.92 s, 0 |
| | crash | 2.92 s, 0 | 1.90 s, 0 |
| | pause | **4.78 s**, 3 | 2.50 s, 3 |
| | cut | **5.78 s**, 9 | **3.10 s**, 6 |
| Whole groups, twice the bitrate | drain | 2.94 s, 0 | 2.90 s, 0 |
| | crash | 2.86 s, 4 | 2.86 s, 3 |
| | pause | **3.78 s**, 9 | 2.86 s, 4 |
| | cut | **4.94 s**, 14 | **4.30 s**, 12 |

On real processes (`TestNarrowUplinks` in `test/promises`), ten lone sources of 3 Mbit/s each have a line with a round trip of 20 ms and a buffer of 0.5 s, on every transport. Each cell has the channels on which a promise broke,
and the groups that the ten library viewers skipped. The builds ran alternately on a busy machine, before the last three steps below.

| Source and line | Fault | Before | Now |
|---|---|---|---|
| Frames, 1.5 times the bitrate | drain | 0/0, 0/0, 0/0 | 0/0, 0/0, 0/0 |
| | crash | **3**/3, **4**/2, **2**/1 | 0/2, 0/1, 0/0 |
| | pause | **5**/2, **5**/3, **6**/5 | 0/2, 0/2, 0/3 |
| | cut | **10**/8, **10**/11, **10**/11 | **3**/5, **5**/6, **4**/6 |
| Whole groups, twice the bitrate | drain | 0/0, 0/0, 0/0 | 0/0, 0/0, 0/0 |
| | crash | **1**/5, **2**/5, **1**/5 | 0/3, 0/3, 0/2 |
| | pause | **3**/8, **6**/8, **7**/10 | 0/4, 0/4, 0/4 |
| | cut | **10**/16, **9**/13, **8**/14 | **7**/10, **5**/9, **7**/10 |

In the first of those runs, the latest group of a drain was 1,258 ms late before, and 199 ms now. On a line of twelve times the bitrate and 60 ms, in one run of each, the latest after a drain, a crash, a pause and a cut
were 88, 1,315, 1,466 and 1,530 ms before, and 95, 1,180, 1,350 and 1,732 ms now. The cut's 0.2 s is within the phase of the probes; a spare's window has since been let double in each round trip.

## Each step by itself

| Step | Gain, in the same model |
|---|---|
| Spare copies, and giving up a stale backlog | Frames: the drain's oldest group went from 3.04 s to 2.14, the pause from 4.78 s to 2.66, and the cut from 5.78 s to 3.12. Whole groups still took 3.78 s after a pause. |
| The shorter silence, with a whole group written in thirds and nothing written to a stalled relay | That pause came within 3 s. A whole group had gone into the queue towards the paused relay, and the next handshake waited a second behind it. |
| Giving up at 3.8 s in place of 3.7, with a window of at least a tenth of the group | Skips after a crash, a pause and a cut went from 1, 4 and 6 to 0, 2 and 5. But a group near that limit could be given up when nearly sent, which broke P2 after one real pause. |
| Samples of 40 ms in place of 60 | After a real cut, P2 broke on 2, 3 and 1 channels, for 6, 5 and 6. |
| 3.7 s until half is sent, and 3.92 s after | 0, 3 and 6. Three real runs with all ten channels near the worst position broke no promise after a crash or a pause. Turning lenient after a third, or after one good estimate, each broke P2 in about one pause of four: the group was sent whole, and reached the edge stale. |

## Cuts

The time went on the news, not on the line. A relay knew after 0.3 s that all its links were quiet, but told its sources only once they were down, at its next look, in the answer to a probe that waited behind media.

The model was swept every 37 ms, at 55 positions. An *isolation* leaves the relay alone, and is known after 0.4 s. A wider *cut* is known after 1 s, as both were before. Cells have the positions that broke P2, and the longest resume.

| Step | Frames, isolation | Frames, cut | Whole groups, isolation | Whole groups, cut |
|---|---|---|---|---|
| Before, at ten positions | 6, 3.10 s | 6, 3.10 s | 7, 4.28 s | 7, 4.28 s |
| Quiet links count, and the relay says so unasked | 0, 2.47 s | 5, 3.06 s | 17, 3.71 s | 36, 4.27 s |
| A burst keeps the queue empty while another side is dialled | | | 4, 3.57 s | 22, 4.18 s |
| The first probe goes with the handshake, and a burst is known before it is finished | 0, 2.40 s | 2, 3.03 s | 2, 3.02 s | 3.65 s |
| A spare is given up at 3.7 s, though no group follows | 0, 2.40 s | 2, 3.03 s | 1, 3.02 s | 19, 3.58 s |

On real processes an isolation gave 22 findings of P2 for frames and 22 for whole groups. Those steps but the last left 4 and 13, since the relay still took its silent peers' requests for viewers, and so kept the primary copy.
With that mended, two runs had none.

**What got worse, and was mended.** A cut of 0.6 s had been harmless, and now sent the lead to the next relay and back within a group, which was lost. So the relay also tells of a cut's end at once, and the connection that lacks less keeps the group.
Cuts of 0.75 to 1.3 s then skip nothing in the model. One of 1.9 s skips a group at 2 positions for frames, and 5 for whole groups. Each still costs a source a handshake, and the mesh two route updates.

## What stays

| Case | Arithmetic |
|---|---|
| Whole groups, any fault within 60 ms after one is emitted | The next ends 2 s later and takes 1.06 s, with no fault at all. The one on the line is delivered. |
| Whole groups, a wider cut | A group must start within 0.9 s of being emitted, and news and a connection take 1.3 s. So it is lost to a cut from 0.4 s before, and the next comes up to 3.46 s after that. The sweep has 0.52 and 3.58. |
| Frames, a wider cut | 1.3 s and 1.37 s on the line leave 0.33 s. Within 50 ms of one position, the older group is given up by its margin, and the next is 26 ms late. That is not forced. |

A relay with some live links can't tell a quiet one from a cut until routing does. Flooding quiet links would save 0.7 s there, and was not tried.

A source that is told of a shedding link keeps a copy at its next relay for 2 minutes after the last such word, and twice as long each time that the link is still slow. No relay says whether
edges use that copy. On a line with no room it is dropped after a second, and tried once a minute. But if the first relay's every viewer is behind its own slow links, the new copy leads, and the first is dropped.

## What was not done

- **A window for every primary byte.** A busy relay's late answers look like a queue, and the window would shrink to nothing. An open group that is primary has none.
- **Sending the newest group first.** It would measure the line for free, but how edges take groups out of order was not looked into.
- **Asking the edges what they lack.** Their requests reach the new relay a route's advertisement and a round trip after the publisher has begun.

## The details at 85d7d45d

The manual gives only the outline of these.

**A narrow uplink**

Give a source an uplink of more than twice its bitrate. A publisher sends a second copy to another relay during a drain, a partition, or congestion behind its own relay.

With 1.5 times the bitrate, or twice for a source that sends whole groups at once, a drain still loses nothing. But a relay crash may cost a group, and only one side of a partition is served. The publisher prefers the side with no other source, and then the side with viewers.
