# When to change source, and what a second copy may cost

## The problem

On 60 machines with 0.5% loss, 30 quiet minutes gave 223 needless changes of source, and six viewers changed four times. A TCP
retransmission timeout stops a path for 200-400 ms, and a silent failure must cost at most 250. From the active route alone the two
look the same for longer than the target allows, so no threshold can serve both. And when links or CPUs were short, the hedges that
answered the delay prolonged it.

Drills here ran on a busy 32-core machine. "Before" is commit 05732aa.

## Telling a path from a source

| Option | Result |
|---|---|
| Wait twice the longest gap that the route has recovered from, up to 220 ms (before) | The figures above. A longer wait misses the silent target; the stall's hit was already 258. |
| Rules against going back: a guard in `late`, and 450 ms for a route dropped or left lately (before) | They slowed turn-taking without bounding it. They also held a slowed source for 450 ms just after a failback: gray hit 641, and 4 of 120 viewers frozen in `random.yaml`. |
| The ingress reports a stall | Not built. It clears up stalls, but a silent ingress still looks like a hiccup. |
| Carry a second path to the source as well as the standby, on every alarm | Not built. A transit relay fetches the whole group, so every alarm would cost two copies. |
| **Watch a second path, the witness** | Its report comes when the group is due, at no extra round trip. A needless change now needs two disjoint paths to stall at once. |

In the simulator, both of an edge's links stalled about once a second for 90-600 ms (Pareto, shape 3), with the standby 400 ms ahead.
Five runs of 30 minutes changed source 19-25 times before, and never with the witness. The drill's proxies can't show this: their
losses always cost one round trip, and neither build made a needless switch in `switching/lossy-quiet.yaml`. That scenario gives the
price, at 20 kbit/s and 2% loss: 1.105 copies against 1.087, and 15.4% of a core against 14.6 on the median relay. At 3 Mbit/s it is 1.047 copies.

On 60 machines, the next 30 quiet minutes had three needless changes while viewers joined, and then none for 29 minutes. Six seconds
before the end came 97 within half a second, all but one from sources in one region. That region probably did stall; it is not traced.

At first the witness took over whenever it won a group. With 150,000 viewers on 60 machines that was 50-90 changes of path a second
over the mesh, each followed by a trial to go back. Now it only lends the group.

The witness also keeps the source through faults of a transit relay: 84 changes of source in `transit.yaml`.

## A source that hiccups

The witness can't help there, and the first hiccup of over 190 ms must be treated as a failure. But the edge goes on watching the
source that it dropped. If waiting would have been harmless, the track waits 450 ms from then on, until a real failure or for an hour.
That bounds the changes by construction. The price is one real failure with a hit near 450 ms, within the maximum of 600 but over the p99.
Never failing back after a false alarm would avoid that, and leave the operator's preferred source unused.

The edge first followed the route that it had dropped, and only by the ends of its groups. A change of path, or an end that the next
group's start had overtaken, hid the false alarm. It now follows the source, by any report on any path.

Sources that still send always get 450 ms. With 190, queues on a nearly full link moved hundreds of viewers (the second row below).
To leave room for that wait, slowness is read from the frames' timestamps, before the group is due.

| `random.yaml` | Gray hit | Silent hit | Froze |
|---|---|---|---|
| Before | 641 | 272 | 4 |
| The witness and timestamps, with 190 ms for every source | 209 | 234 | 0 |
| 450 ms for a source that still sends (kept), two runs | 546-596 | 317-406 | 0 |

The silent hits are those of overlapping faults, and are not traced.

Backlogs needed more. With two sources of frame-sized audio draining side by side, each had groups that the other lacked, and they took
turns. Holding a new source for 450 ms only made them take turns every 450 ms. Now a group that is too late for players is no
reason for a second change.

## Tracks that follow each other

A track leaves a source that fails on another track, so that a channel comes from one source. It also left while that other track was only waiting out
its hold, so 5 s without sound moved the picture away after the sound had recovered, and back 10 s later. A hold now keeps tracks from returning, and moves none away.

## Congestion

`tight-links.yaml` kills a gateway and leaves the other's links about 90% full.

| | Changes of source, summed over viewers | Hedges, median relay | Crash hit | Lateness p99 afterwards |
|---|---|---|---|---|
| Before | 839 | 72 | 259 | 300 |
| Witness, one short grace, hedges only to routes with less delay | 975 | 402 | 337 | 375 |
| The long grace for routes that still send, and trials paced | 92-98 | 23-28 | 0 | 30-41 |

Hedges had been blamed, but much of the load was failback: 140 tracks began trials within 2 s, each with a second copy, on a link with a
tenth to spare. A broken path now fails over to the witness, which usually is the new best path, so most tracks need no trial at all.

`starved-gateway.yaml` makes CPU short instead. It was written after that build collapsed on 16 relays, with 3,500 hedges a second at each edge.

| | Hedges an edge | Groups that viewers lost | Peak on the gateway's link |
|---|---|---|---|
| Before | 9,100-9,200 | 3,289 | 1,581 Mbit/s |
| Hedges only to routes with less delay | 5,100 | 3,297 | 921 |
| A hedge lasts for its group; a ration for the whole relay | 466-606 | 0-13 in four runs, 2,635-4,187 in six | 65-109 |

The six runs were on a busier machine. The gateway runs for a tenth of the time, which then probably didn't suffice for one copy.
The extra load stayed bounded in all ten. Detours first shared the hedges' ration, and so were refused just when they were needed.

The wrong guess was that a test for "is this hedge worth it" could be applied at every step. Its answer flickers when frames come in
jerks, and each new request sends the cached groups again. Rests for each track were removed as redundant, and came back: with one track
and one slow link the ration never runs out, and a standby behind the same link halves the active route's share.

## 400 sources die behind lossy links

`switching/lossy-burst.yaml`, three or four drills at once on 32 cores; p99 in ms, median and range of six to nine runs.

| | Crash (target 150) | Stall (250) |
|---|---|---|
| Before | 187, 149-265 | 237, 224-281 |
| The rules above | 196, 175-260 | 272, 238-296 |
| Tracks with time to spare wait 100 ms; a silent witness ends the patience for the path's usual gaps | 181, 175-201 | 251, 238-262 |

The crash target is still missed. A source that dies in a group's last frames costs a round trip, and a burst of this size nearly always
loses a packet, which costs another: about 170 ms. Only carrying the standby avoids that ([standby.md](standby.md)).
The allowance with a silent witness has since been cut from 55 to 35 ms. On 60 machines, which share the burst over more links, one
run gave 79 for the crash and 216 for the stall.

## A standby that is in trouble too

`faults/mixed.yaml` froze 8 of 360 viewers, and had crash hits near 700 ms. Each case was two faults at once, and each showed the same
habit: the edge counted on the first route that it had asked, until a fixed time had passed.

| Case | What the edge did | Now | Hit in the simulator, ms |
|---|---|---|---|
| The source stalls while the standby's link is 700 ms longer | It waited 350 ms for an answer, though the standby's reports had been late for seconds | Reports that are 220 ms late start the detours at once | 449 to 229 |
| The same with a link at half the rate | A standby was never slow, as it always starts behind | It is slow once it has lost 220 ms since it was asked | 629 to 599 |
| A path breaks near the group's end, just as the other source reconnects | It took that source, which lacked the group, before a working path to the same one. It then gave the newcomer a grace against the source it had never replaced | Working routes go first, and there is no grace until a group has been supplied | 1,049 to 53 |

The grace was the first guess for the third case. Removing it helped in the simulator, but left the drill's hit at 691 ms; only a log of
every route's state in the real relay showed the order. Asking on past a late standby had a price too: three sources behind one full link
each got a turn. So a second late route is not asked.

### Freezes and misses that are forced

| Drill | Figure | Arithmetic |
|---|---|---|
| `viewers.yaml` | 8 of 192 freeze | They ask for `delivery=stream` on a line of 1.3 times the bitrate. A 2 s group takes 1.54 s on it, and no byte of the dead source's copy can be used (P1). So a fault at time *p* in a group makes it *p* + 0.05 + 1.54 - 2 s late, over the player's second from *p* = 1.41 s. The four channels have *p* = 0.5, 1.0, 1.5 and 2.0 s, with four such viewers each: 1.09 and 1.59 s late, as measured. Skipping the group is worse, and holding every group back by 0.6 s is what a player's margin is for. See [whole or stream](whole-or-stream.md). |
| `last-resort.yaml` | Gray hit 906 | The only path is 900 ms longer. |
| The same, as it recovers | Planned hit 666 | A link keeps its order. Bytes sent just before it recovers still take 900 ms, so a group that ends *x* ms later is 900 - *x* late. |

## The details at 85d7d45d

The manual gives only the outline of these.

**Failover**

An edge must replace a failed source or path before the player's buffer runs out, without receiving every channel twice. Each watched track has a *splicer* for this, in `internal/core/splice`. Its invariant is that each group is delivered whole, from one source.

The splicer keeps a route to every source, in one of four states:

```mermaid
stateDiagram-v2
    Watching --> Hedging: the active route is in trouble
    Hedging --> Watching: the group has been delivered
    Hedging --> Active: its copy wins, or the active route is gone
    Watching --> OnTrial: it ranks higher, and has been healthy for a while
    OnTrial --> Watching: it falls behind
    OnTrial --> Active: at a group boundary
    Active --> Watching: another route takes over
```

In `Watching`, a route sends only a progress report for each group. In the other states it also sends frames.

**Hedging**

At the first sign of trouble, the edge *hedges*: it requests a second copy of the current group, and keeps the first. A false alarm therefore costs only bandwidth.

The edge also watches a second path to the active source, called the *witness*. If the source looks healthy there, the path is at fault, and the group continues over the witness from the next frame. Otherwise the edge asks the standby for the whole group, and then tries other paths. If nothing works, it tells its viewers to [move](../docs/moves.md).

Links send second copies [at lower priority](../docs/protocol.md#sending-order). Hedges and failbacks draw on token buckets, so a mass failure cannot overload the mesh. As a result, 800 tracks take about 50 s to fail back.

**Taking over**

A route that is known to be dead is replaced at once. A source that is only late gets a grace period of a few hundred milliseconds, so that jitter doesn't change the source. The grace ends in time for a player with a 1 s buffer. A source whose pace shows that it will miss the grace is left at once, which leaves a busy relay time for second copies. After two stalls of under a second have changed the source within five minutes, every source gets all of that time, 800 ms, for ten minutes, unless it has been silent for a second or a viewer's budget can't spare that. A source that is taken, or whose failback is manual, gets as long while its other tracks are on time, if every budget can spare that. If a source fails on one track, the channel's other tracks leave it too. A rendition that it has never had doesn't count, while it supplies another of that kind.

Planned changes happen at a group boundary, on all tracks together. They skip nothing, unless the sources have [different clocks](../docs/numbering.md). Before a failback, the better route must be healthy for 3 s, and then deliver two groups on time. The wait doubles with each recent failure that another path did not mend, up to five minutes. A source that stalls again within two minutes of a failback must be on time for two minutes.

A [taken](../docs/runbook.md#taking-a-source) source has no such wait: viewers return at the first boundary after it works. Only if it fails within 6 s of that, twice in a row, must it first be on time for 6 s. A path that was too narrow for it needs a trial.

When both sources start together, a viewer waits up to half a second for the better one's first group, and after an outage for the taken one's.
