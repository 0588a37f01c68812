# Letting the source keep the time

## The problem

`ingress` and `splice` had doubled, and the known breaches had grown to ten classes. Each fix taught the ingress to guess one more thing that the
publisher already knew. A prototype in the simulator compared three designs, with the judge's excuses for first groups and missing timestamps removed.

| Failures | Guessing | Period only | Period, whole groups and births |
|---|---|---|---|
| 5,000 schedules with faults as watching begins | 169 | 131 | 0 |
| 60,000 crowded seeds without renumbering | 67 | | 1 |

So the library declares all three. The estimator moved to `guess` unchanged, and its rules are frozen. It still runs beside a declaration, so that it is
ready when the frames contradict one, and it still supplies the leeway of a restarted count.

## How a birth travels

| Option | Why not |
|---|---|
| A notices track from the publisher | It races with the group's own stream, so each group's end would have to wait for its notice. |
| Hand the timetable over once, with the track's info | A track with no frames yet has none, and its first frames may then wait in a socket. |
| An age at the time of sending | It leaves out the time in the socket, which is what matters when the relay was paused. |
| **In the group's header, on the relay's clock** | Chosen. The publisher already probes that clock five times a second. It errs towards older by one way of the path. |

The added fields would break any other moq-lite server, so they are sent only after a relay's first notice says that it takes them.

A URL can't carry births. The ingress then runs the same timetable on arrivals and takes the earlier of that and the estimate.

## Checking a declaration

A period that is too short makes every group later than the last, and one that is too long gives `too long`. Either darkens the channel, so a period starts with
no credit and the first group that disagrees ends it. A false contradiction costs little: the estimator takes over until groups agree. The count of frames starts with
full credit, because its use is to catch a first group that is cut short.

Dating by numbers alone would drift at 29.97 frames a second by 0.1%, which is all that the timetable allows a clock. So timestamps refine the numbers when they nearly agree.

## The time that a first frame covers

It is added at the edge, on the budget's side. Moving the birth itself would have shifted every deadline for frames, and made old and new ingresses disagree.

## Remembering skew

| Option | Result |
|---|---|
| Always allow 500 ms | Simplest, but a third of all joins to 2 s groups would wait, where a tenth do. Not built. |
| Keep the ingress's lag for ever | Lag is not capped by what the budget can spare, so one passing delay could darken a channel of long groups for good. Not built. |
| Remember each source's largest skew | Jitter ratchets it up to the full allowance. Not built. |
| **Allow 500 ms while a source is not seen in step, and as much as dates have been seen to slip** | Chosen. |

The slip was first kept at the edge only. A crowded seed then had an edge join after the earlier source had slowed by 553 ms and been called live again, so the ingress reports it too.

The allowance had been worked out for each copy. The same group was then stale from the earlier source and fresh from the later, which is one reason why joiners to
sources that send in batches began on the dearer. The other was that a whole group that was too old counted as the overdue one.

Failback now judges a trial against the earliest source. `barely-too-late-for-a-failback` changed with that: a source 647 ms behind is no longer taken back.

## Slow links

Twelve relays in network namespaces, with both links between two sites limited to 3 Mbit/s by the kernel's token bucket, a third link cut for 2 s in every 5, and 100 channels of 300 kbit/s.
One run each, on a busy machine; `scenarios/faults/slow-links.yaml` is the same through proxies.

| | Groups skipped | Viewers who froze at the slowing, of 400 |
|---|---|---|
| Before, two runs | 194, 168 | 76, 45 |
| No rations at all | 0 | 0 |
| Eight detours a track, where there was one | 0 | 0 |
| The same, and a ration of their own for hedges on detours | 0 | 0 |

The guess had been that real queues mattered, since a simpler case held through proxies. They didn't: the scenario fails through proxies too. What mattered was the number of tracks. A round of
detours takes one for each source, so the ration ran out after one round for half the tracks, and came back at 2% a second. Detours are only watched, so the larger ration adds no media; hedges keep theirs.

## A track that a stock publisher creates late

Asking again did not help. `@moq/net` 0.3.4 keeps its first answer to a request for a track's info, and that answer never comes if the track did not exist. So the info is now asked for only after the
subscription has brought something. A first attempt also told the core of each unanswered request, which would have made a resting track unavailable.

## What the sweeps and the independent check found

Each round ran 100,000 plain and 100,000 crowded seeds with declared sources, on a range that no fix had seen. The seeds include viewers with a 3.5 s budget.

| First seeds | Failed, plain and crowded | Causes |
|---|---|---|
| 210,500,000 and 210,000,000 | 2 and 2 | A run of lateness outlived a frame that was on time. A trailing source lost to a rival that had fallen behind again. The judge asked for a skew that no running relay had seen. One is open, at 3.5 s on a starved edge. |
| 221,000,000 and 220,000,000 | 1 and 0 | A restarted standby rested for a delay of its earlier life. |
| 231,000,000 and 230,000,000, stopped at the first failures | 1 and 1 | A standby rested while it had a group that was lost. A working path was given up for a slow one between two groups. |
| 251,000,000 and 250,000,000 | 2 and 0 | A declared track's silence passed for a rest while its source reconnected. One is open, at 3.5 s behind a slow link. |
| 261,000,000, plain only, read by the drills' judge | 3 | [Since fixed](failing-seeds.md). 261064592 and 261071403 call the catalog unavailable while a lagging link comes back. In 261051688 the only path dies 0.9 s after a stall, so the judge may be asking too much. |

An undeclared source that rests through most of its period was waited for until the period was over, which held the standby's group for 1 s. It now goes by the standby's copy, for a hit of 0.2 s.

Only two of the sweeps' causes concern dates; the others are in choosing a route. The independent check found one that the simulator's judge excused: a restarted publisher takes its own first
frame for on time, so a declared source that came back 6 s late was served where an undeclared one was not. The ingress now carries its timetable over to the new publisher.

Letting a URL's period and frames date groups without the estimator made no difference in 6,000 crowded seeds (1 failure each), so the earlier answer still wins.

## Hits

Three runs of each build in turn, on a quiet 32-core machine; the worst hit of each run, in ms.

| | Before | Declared |
|---|---|---|
| A source crashes (`faults/source.yaml`) | 69-82 | 72-74 |
| An ingress crashes (`ci/kill-ingress.yaml`) | 71-79 | 72-75 |
| A transit relay crashes (`ci/kill-transit.yaml`) | 64-67 | 65-68 |
| A source pauses or stalls | 225-228 | 219-224 |
| A source runs at half speed | 461-473 | 429-439 |
| `faults/slow-links.yaml` | 242-428 groups skipped, P2 and P4 breached | 721-738, nothing skipped, nobody froze |

## The details at 85d7d45d

The manual gives only the outline of these.

**Clocks**

- Events: `events=` in the URL, `kind: events` in the line-up, or a media catalog that omits a track with no period: On arrival, less the source's lag. After a pause, by its timestamp

The frame that arrived soonest anchors the clock, and any later arrival counts as lag. So a backlog is old, however fast it is sent. An encoder's clock may run 0.1% slow.

A stock source may answer a subscription with old groups. The ingress therefore holds or drops its groups until they stop arriving faster than real time. It allows a minute for that with media time, and 10 s with only a period. A picture or sound that is already whole is dropped unless another frame soon follows.

**A track with no clock**

A secured mesh refuses video or audio that has no clock. It closes the session after 3 s, with a message that says what to add. It also refuses a stock source's group numbers from 2^53 up, which browsers cannot represent.

With `timing: guess` or `--dev`, the relay estimates the timing from arrivals instead. That can [serve stale groups or lose fresh ones](known-issues.md#sources-with-no-clock).

A track is video or audio if the catalog or the line-up says so, or if its name begins with `video` or `audio`. Any other is treated as events, provided that its source has some track with a clock.

**In a stock publisher's URL**

A group counts as truncated if it has fewer than `frames`, or if it ends well before its period and nothing follows. Edges then take it from the standby or skip it.

Without a period, numbers may rise in steps, such as Unix seconds. HLS then lists the missing numbers as gaps.

**When the frames disagree**

The ingress ignores a declaration while the groups contradict it. The track then uses its next clock or an estimate, and a wrong period or frame count raises the `contradicted` alarm.
A period may be out by 5% plus a frame, so `2s` is fine for 2.002 s. Timestamps may step back, wrap or jump.

Timestamps with the wrong timescale are ignored too, and raise that alarm. With a period, that takes a few groups. Without one, it takes over a minute if they run fast, and slow ones pass for a lagging source unless they imply over 250 pictures a second.
