# How old is a group?

## The problem

No viewer may get a group more than its budget behind the live edge, and no wall clock may be trusted. Arrival time says
nothing: a source that stalls for 10 s and then sends its backlog looks fresh.

## Witnesses, and what each misses

| Witness | Misses |
|---|---|
| Timestamps against arrival, at the ingress | A source that stamps frames as it sends them (lite-04 has no timestamps at all). A reconnect. A source behind from its first frame. |
| Group numbers against arrival, at the ingress | Irregular groups, and sound with a group for each frame, whose numbers pause when muted. A source behind from its first frame. |
| Another source's numbers, at the edge | A channel with one source. A relay that joins after the other source died. |
| What other edges have seen, told to the ingress | A channel that nobody watched. |

All four are used and the earliest answer wins. What is left is a lone source that was late before anybody subscribed,
which nothing without a wall clock can see.

## Choices

**Late for good travels with the data.** The plan was a flag in the source's route record. But the ingress already dates
every group, so after 20 s at real-time pace it simply dates them afresh, and an edge lets a dead source's count expire
after the same 20 s. That costs no route update and no state that could disagree with the groups.

**Lag is reported by edges, not measured by ingresses.** The first idea had each ingress watch the channel's other
sources. Two such watches keep each other's subscriptions alive for ever, and two ingresses that correct their dates by
each other's can hold a stale offset for ever. An edge already has both counts.

**Drift.** A minimum filter never recovers from an encoder whose clock runs slow, so the timestamp anchor leaks by 0.1%
and the number anchor by the spread of its groups' lengths, up to 2% (a browser's vary from 1.92 to 2.05 s). A flat 2% let a
flapping source that lagged 10 s be served 52 ms past its budget. A group with more frames than usual counts as
longer, which tells a long group from a stall.

## What the independent check found

| Breach | Age served | Cause | Fix |
|---|---|---|---|
| A viewer moved to a cold relay after the leading source died | 4.35 s | Edges reported only lags over 1.5 s | Report in steps of 50 ms |
| The only edge that had seen both sources died too | 12 s | The lag went with the edge that reported it | The ingress keeps it for 17 s. "No lag" and "can't tell" are different values, or a source that caught up would stay condemned |
| lite-04 sound, with a group a frame, replayed a backlog | 29 s | No timestamps, and numbers weren't trusted for short groups | After a silence the track owes that time. A burst pays it off; 300 ms at the usual pace means that it was muted, unless the source's video is late too |
| lite-04 video replayed a long backlog | 23 s | Four groups in a burst taught the ingress that groups last microseconds | Late groups teach no cadence |
| The first group of a cold track | 4.06-4.16 s | Its first frames came in a burst; and the standby's lead was not yet known | Date it by its later frames; assume 500 ms of skew until the standby shows its own |

## A source that the edge never saw

A relay that begins to watch just after the earlier source died dates groups by the later one. The newest whole group is 2 to 4 s
old, so a joiner can get one over a 4 s budget by the skew. With the judge's excuse removed, 23 of 15,000 seeds showed it.

| Option | Outcome |
|---|---|
| The ingress remembers its lag | It did already, for 17 s. It knows nothing if nobody watched, and one figure can't stand for a third source. |
| Each ingress watches the other sources | Not built. It pulls every track of every channel, watched or not, and two such watches keep each other alive. |
| Date groups 500 ms earlier while a source is unseen | Built first. A track's viewers share one date, so one with a 2.5 s budget would get nothing for 20 s. The date also sets the rhythm by which libraries expect groups. |
| Pass the doubt beside the date | Chosen. Each viewer holds back as much of it as still lets a group on time through. |

An edge is in doubt for its first 20 s of watching, while any source that is listed, lost or lately finished has not been seen to keep time.
A relay under 20 s old can't know who left, so it also doubts a lone source. The cost is that a quarter of such joins wait up to 500 ms for
the next group. Applied to every group, the margin starved lines of 1.3 times the bitrate, so a group that starts out on time keeps its whole budget.
It also made a viewer with a 3 s budget skip a group on moving to a young relay, in four runs of four. One who is already playing now keeps
1 s after a group's end, so the margin is whole for it only from a budget of 3.5 s.

| Joins to a carried channel, p50 and p99, at 2% loss; one run each on a busy machine | 05732aa | 119bb50 |
|---|---|---|
| 25 to 30 s after the relays start | 101 and 593 ms | 114 and 745 ms |
| 3 to 8 s after | 104 and 548 ms | **175** and 774 ms |

The second misses the 150 ms target. Trusting a young relay that sees two sources would mend it, and let a third that had just died be
missed. The promise comes first.

## Sources without timestamps

A viewer with a 3 s budget once skipped a lite-04 group 8 s after a backlog, and reruns passed. The 8 s gave it away. A restarted ingress
had learnt four tiny spans from the backlog, one partial one and then true ones, so at the fourth true group the median was the partial
span. The edge carried the earlier life's count forward nine groups by that period. A source's count now goes by its own period.

The simulator had only sources with true timestamps. Giving a quarter of them none failed 1,251 of 10,000 seeds, many with no fault at all.

| Cause | Fix |
|---|---|
| Frames that come in batches span less than their group, so the source fell behind its own numbers for ever | Measure from one start to the next |
| A group under way at subscription, or partly backlog, taught a wrong period | It teaches nothing, and is dropped if too few frames are left to date it by |
| A backlog before any period was known looked fresh | A silence of 2.5 s makes what follows an opening burst |
| The 2% allowed for drift forgave a late source 400 ms in 20 s | It is held against the source until it has caught up, the last group of its backlog included |
| Sound overtaken by a whole backlog was counted as at most 256 groups older | No such cap. Seen only on real processes, at a load average of 300 |

A wrong turn: reversing the drift for a late source, in the anchor itself, passed 100,000 seeds. On a busy machine, where groups are uneven,
the pessimism built up during a backlog and then kept itself going, and the independent check caught it.

Later sweeps, with faults aimed at a source's first groups, found more:

| Cause | Fix |
|---|---|
| Uneven arrivals ratcheted the period down, so every source looked later with each group | What the spans of alike groups differ by is noise, and is allowed for |
| A stall or a reconnect before the second group hid any lateness | Such silences are owed, up to what the longest group so far can't explain. A short one between groups is [a rest](#sources-that-dont-look-like-an-encoder) |
| Half a group sent at once passed for batching. Two of those made a steady period of half the truth, which was then defended for 20 s | Even batches are all alike but the first and last, so the largest is compared with the smallest whole one. Of 1,500 variations of one script, 622 failed before and none after. Comparing with earlier groups' batches left 43, as the first groups have none. |
| Two groups cut alike made a steady period, and a standby dated by it made the healthy source look late | Not against a whole one with far more frames. A clean exit, which cuts a group anywhere, wipes a cadence of under four groups. |

## Half speed

By arrival times, half speed is the same as half the frame rate. Freshness wins: a group with its usual frames in more than the usual time
is late, until that has gone on for 20 s. The independent check then found the two cases that this left out.

**Sources that stamp frames as they send them** were believed after four slow groups, and their backlog looked fresh (3.35 s at a budget of 3).
They now get the same rule. That would have cost 20 s to an encoder that really lowers its frame rate, and a test showed that it
already did, through its numbers. Timestamps on an exact grid, finer than a millisecond, can't be times of sending, so such a group really lasted that long.

**Sound with a group for each frame** left no silence long enough to open a debt, so its slower pace was learnt, and it was served 8.6 s old.
Owing every slow step was the first idea. But Opus sends a packet every 400 ms in a silence, which would then be late for ever. So
the source's video is the witness: while that is late by its frame count, sound learns nothing, and is forgiven only down to the video's lag.
Sound that is watched without its video has no such witness.

## Sources that don't look like an encoder

A test from outside sent ten frames and rested until the next group, as a script or a shared screen does. It went `unavailable` for ever: the
rest was taken for a stall, the frames' length for the period, and the source fell behind its own numbers. The simulator's sources had all filled their groups.

So `shapes_test.go` crosses ways of stamping with ways of filling a group, each through a backlog. Over half of its first 49 pairs failed.

| Shape | Answer |
|---|---|
| Frames fill only part of the period | One rest may be a stall and teaches no period. Two alike are the source's way, and the period runs from start to start. |
| Timestamps count frames, are all 0, or have the wrong timescale | No two frames are a likely time apart, so the track goes by arrival, like lite-04. |
| They start over in each group, or jump ahead within one | They are shifted to be on time. Shifting them to follow on from the last frame would let a source that sleeps 35 ms for each 33 fall behind for good. |

The first version judged a step by how long it took to arrive, and so disbelieved a true source that stalled after its first frame. The simulator
found that in 2 of 30,000 seeds. It also took the step back to an overtaken group for nonsense, which the simulator can't show: in a drill, 3 of 400
sources that reconnected were dark for 22 s. Timestamps that run evenly at 0.9 or 2 times real time are still believed: they are exactly what a slow encoder, or a file played fast, sends.

The independent check then played such sources through its faults, where a backlog's streams are read in any order.

| Cause | Fix | Bad replays of 200, before and after |
|---|---|---|
| A group that opened after a higher one took the shift of a wrap between them, and lay up to 12 s ahead | It is placed by its number | 52 and 0 |
| With timestamps that start over, a group was placed while the one before was half read | It leaves room for the rest | 54 and 0 |
| The same in a subscription's first backlog, with no period to go by | An overtaken group never moves the clock | 129 and 0 |

Without timestamps, a resting source's first rests were owed as stalls, so its second and third groups were dated up to 2.3 s early at every
subscription. A silence between one early group and the next now counts as a rest, if the two begin within 2.5 s of each other. The price is
that a real stall of that shape is not seen.

What is also left is a source that fails within its first two groups at an ingress. Remembering a source's timestamps after
nobody watches would date more of these, but an encoder that pauses while nobody subscribes would then come back late.

## Healthy sources with true timestamps

Every rule above guards against a source whose timestamps hide something, and each can misfire on one whose timestamps don't. That is the worse
error: a healthy source that looks late is dark for up to 20 s. `truth_test.go` draws encoders (B-frames, scene cuts, stills, AAC, Opus with silences),
lines and reconnects from a seed. It fails if a live group is dated 250 ms too old, or a late one that much too fresh.

| Failing seeds of 3,000, with `-first 100000 -seeds 3000 -ambiguous` | e4451ad | With rests and half speed, bf27930 | With the fixes below |
|---|---|---|---|
| Video or AAC too old | 91 | 86 | 4 |
| Video too fresh | 0 | 22 | 0 |
| Opus with silences too old | 371 | 489 | 139 |

A seed counts once, under its first wrong group.

| Cause | Fix |
|---|---|
| With scene cuts, the median length and the median count came from different groups. Whole groups looked stretched, and the wrong period was defended for 20 s. | A frame's usual time is learnt from one group's length and its own count. Numbers allow for the longest recent group, as far as timestamps bear it out. |
| A still picture looked like a stall, and a silence like a debt | Timestamps are believed once 16 steps are alike to a tick finer than 25 µs, or once they show B-frames. No times of sending do either. |
| Sound was charged for batches and hiccups that its timestamps showed already | The debt goes by births, not arrivals. Video that is only held up by the line opens none. |
| A reconnect during a silence was owed for 20 s | Believed timestamps that run on say what was lost. Video that is on time forgives the rest. |
| The frame after a still, in a subscription's first group, was taken for a jump, so the group looked fresh | A short jump counts only after a frame has come at the live edge. |

A wrong turn: letting believed timestamps replace the numbers both ways. An error that came in with a reconnect then never cancelled,
and 13 of 4,000 seeds with scene cuts failed against 2. They may only make a group younger than its number says.

Of the 139, all but two have timestamps in milliseconds, or that start anew with a reconnect. A source that stamps what a timer sends is just as even in
milliseconds, so there a silence beside late video, or across a reconnect, is still owed. Freshness wins. The 4 are videos with stills that also reconnect.

The independent check's last breach was such a source whose backlog was a restarted ingress's first data. The stall was paid off at the frames' own length, a quarter
of the period, so two live groups were dropped. The latest rest now counts towards that guess. A backlog that ends within a rest still costs the next group.

## Restarts from 0

Two encoders that restart from 0 three seconds apart look like one count with a source 3 s late. When the first then died, the second was
served in part or not at all for 20 s, even to viewers who had just been told to subscribe anew to it.

An edge that saw the restart can't mend this alone, since another that joined later reports the lag to the ingress. So the ingress
reports how late the new count can be at most. [counts.md](counts.md#two-counts-that-are-alike) has that rule, and the case that no relay can tell.

## One record of lost sources

Each splicer kept a ledger of its sources beside routing's record of losses. The ledger is gone. A track keeps one flag, that the last source
to stop said it had finished, and asks routing about the rest. The first version let `ended` through a minute after a loss, when routing
forgets a channel without sources, so a loss now clears the flag.

## The details at 85d7d45d

The manual gives only the outline of these.

**Age**

An edge that has watched both sources of a pair with a period remembers which was earlier, and by how much. It tells their ingresses, which pass that on to later edges for as long as the source stays connected and anybody watches. Otherwise a missing partner may have been up to 500 ms earlier, so the edge subtracts that from the budget. It assumes a partner if routing has seen one or the line-up lists one. Outside the line-up, a cost above 0 or `paired=1` also implies one. The same 500 ms counts against a newcomer's first group, if that ended before any edge watched the pair.
