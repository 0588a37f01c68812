# The simulator

**Problem.** Most mistakes in failover need two events within a few ms of each other, or a join in the middle of a
recovery. Real processes give a few such trials a minute, and don't repeat. The simulator gives 40 to 60 a second on a core.

The scripts and the judge of this entry have since [merged with the drills'](one-judge.md).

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
| 212586, 2083663 | P2, P4 | Two sources restarted from 0, seconds apart. The later was taken to lag the earlier. | The ingress bounds how late the count can be; see [counts](counts.md#two-counts-that-are-alike). |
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

[The manual](../docs/simulator.md#what-is-checked) lists what is still not demanded.

## The remaining excuses, against the promises

Each was removed in turn, to see what it hid.

| Excuse | Without it | Outcome |
|---|---|---|
| An earlier source sets the age for only 20 s | 2 of 6,000 seeds fail, by 11 and 96 ms | Kept. It fits the exception for a source that is late for good. |
| A source without timestamps never runs at half speed | 5 of 20,000: a false `too long`, and a healthy standby dated by a period of 4 s | Gone. Version 2 of the mesh protocol says that a source has no timestamps. Such a source gets `unavailable`, and another's shorter period corrects its own. |
| No blame for `ended` if the edge and the last ingress both restarted | 10 of 30,000, none with a lost source | Narrowed to a loss that no relay in reach saw. Relays now pass losses on as a link opens, so one outlasts a restart of each in turn. |
| A starved relay owes nothing | 1 of 10,000 crowded seeds, once the two faults [below](#a-starved-edge) were fixed | Gone. |
| A skip for each fault of the last 6 s, and any skip at a budget under a group plus 2 s | 2 of 50,000 crowded seeds, both with two restarted counts | Gone: no skip is allowed. The count of faults let an unrelated one excuse a skip, and one fault excuse several. |
| No age at all from a connection without timestamps that ran at half speed early | Narrowing it failed none of 50,000 | It ends when the source has caught up, and covers only what that source's ingress could tell. |
| A source whose count restarted after another's is owed nothing while the other runs | 1 of 12,000: seed 6003, where viewers got nothing though the ingress had proof of a separate count | The relay [was fixed](counts.md#two-counts-that-are-alike). It holds only without that proof, and only while the other has been sending that track. |

## Crowded seeds, and neighbours

Uniform schedules seldom put two events near each other, a group's end or a timer, and the failures that were left needed that. Crowded seeds
aim at such moments. At 52ef408, 100,000 fresh ones from 20,000,000 had 6 failures with 6 causes.

A failing seed passes after almost any change, as seeds 9990 and 11349 did. So `-near` moves a script's times. For those two, 2,500 neighbours each pass.
Run on every saved script, it found far more than fresh seeds did: 16 scripts had failing neighbours, one in 25 of 150, though each had been "fixed".

| Cause | Fix |
|---|---|
| A standby that had shown only cut groups was dated 3.7 s early, and set the live edge for a source that was on time | A count that doesn't keep the track's cadence shows only what its arrivals prove, and the skew. |
| A hole that the margin for an unseen source had made stale was still waited for, and asked of a dozen routes | The margin counts for holes too. It showed only as too many requests. |
| A standby was back, but its feed said `ended` from behind a slow link, so no detour was tried | Routing's word is enough for a detour. |
| Fetching a shed group again gave a slow route a new wait | Only a real start does. |
| A joiner counted on a source that had dropped its first group, or on a slow path to a whole one | Each is late. |
| After a 30 s outage, groups of 500 ms looked like another count, by the guess of 2 s | The guess is not applied to an outage. |
| A source that was late or slow when first seen steady passed for having shown its lead | Only a group that ends on time shows it. |

Fresh crowded seeds then brought two more.

| Cause | Fix |
|---|---|
| With two or three slow links, detours were tried one by one, 400 ms apart | After two rounds, or once the group is overdue, they are 200 ms apart and wait for no standby. Failing neighbours of two such seeds fell from 246 and 186 of 300 to 13 and 0 of 200. `faults/tight-links.yaml` had 38 hedges at the median relay against 28, one run each, and the same bytes. |
| Whether two counts differ was judged by the track's period, which depends on the answer. It flipped at each step, and the ingress's echo made requests spin | Each count's own period is used, and a stray count is reported only after 100 ms. Over a link with no delay the simulator never returned, so it now drops a spinning relay's messages. |

Correcting a period by timestamps with another source's longer one was tried for the cut groups, and did nothing: the wrong date came from the ingress.

## A starved edge

Every waking excused every route, and put off `unavailable` by the time asleep. So an edge that ran a fifth of the time never left a stalled source
(`faults/starved-failover.yaml`: 87 breaches of P2, and now none), and one that ran a quarter took 25 s to signal. The judge had excused starved relays altogether.

Counting only running time was not built: the 450 ms that a stall may last would be over 2 s. With no excuse at all, each waking would look like
silence until the sockets had been read. So only the first pause of a run starts routes afresh. After a later one, deadlines are
compared with the waking before, until the route's burst of frames has been read.

With a 3 s budget and a standby that leads by 400 to 500 ms, waiting to read the links left no time to fetch a slow source's group. A standby is now asked at the
last call by the real time, though only what has been read can change the source. Of 5,000 such schedules, 71 broke P2 or skipped before, and 30 still do.

## Waits that nothing could end

| Found by | Cause | Fix | Failing variations of 500, before and after |
|---|---|---|---|
| Crowded seed 903205 (P5, with no fault) | A first report has no period, so the standby's group was taken to have ended as it began. The best source looked late. | The usual 2 s stand in for the period | 260 and 0 |
| Crowded seed 924574 (P2) | A joiner waited for the best source's first group, however late that began, beside a standby with a whole one | It waits only for one that begins within 650 ms | 174 and 0 |
| `faults/mixed.yaml`, seed 4 (P4) | One source's sound had stalled and the other was lost. With video flowing, that passed for a rest. | A regular track rests only if the source that last supplied it is seen to rest too | |
| The independent check (P2) | A fresh group waited 700 ms for an earlier one that was already here, and stale | No wait, unless another source may have it | |

Any lost source could have ended a rest, but then a muted track would be `unavailable` whenever a standby died. The first version of the last fix went by the edge's
date for the earlier group. That includes a margin, which the next report can take back, and a group was skipped that had been delivered before. It goes by the copy's own date.

## What still fails

At 780a9f3, on ranges that no fix had seen, 3 of 100,000 plain seeds from 40,000,000 fail, and 5 of 100,000 crowded ones from 30,000,000. None is fixed.

| Seed | Rule | What the script has |
|---|---|---|
| 40016427 | P3, by 363 ms | The earlier source comes back behind a link at 5% of the rate, while a source that is late for good is playing. |
| 40055795, 40081374 | P1 | A source exits just before a group's last frame, and the other fails before sending its own. No whole copy existed: the judge asks just before the survey that would show the second failure. It is left as it is. |
| 30006173, 30061999 | P3, by 8 and 111 ms | The only source with the track runs at half speed, without timestamps or in batches. |
| 30004352 | P2 | The last source restarted from 0 twice, once while disconnected, and is dated by its earlier count. |
| 30002050 | A skip | One group for two crashes, which P2 allows. The copy was passed over as too late for players. |
| 30086301 | A stray count | The channel's count is behind a slow link as a joiner comes. |

Earlier sweeps and the neighbours of saved scripts show these as well:

- A source that is late, slow or paused before its ingress has two groups of it can be dated late, by seconds (P3).
- A group that its source finishes one frame short passes for whole in an ingress's first groups, or without timestamps during a pause of the ingress (P1).
- With two or three slow links at once, the good path can still be found too late (P2; crowded 941244 and 53036897).
- A first viewer with a budget of 3.5 s can wait 3.2 s when the best source has another count and runs at half speed.
- A joiner takes a stray count when the channel's own is behind a link at 90% of the rate (crowded 511224), before any detour has been tried.
- A lone source without timestamps whose ingress pauses for 3 s, two groups after a restart, is dated late by the pause (P2, P4).
- A standby that was renumbered for a while also sends that life's cached groups to an edge with a long budget. One can take the slot of the open group, which is then skipped (crowded 51001187).

With the four fixes above, none of 30,000 plain seeds from 52,000,000 fails, and 1 of 40,000 crowded ones from 53,000,000, which has three slow links. Of 15,000 neighbours of the saved
scripts 26 fail, against 91 before them. Those 27 all failed before too.

The last sweeps, of 100,000 fresh seeds each, failed 70023980 and 72004037, and of crowded ones 71024696, 71027442, 71027536, 71076806, 71077414 and 71082554. None has been traced.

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
- **A move** to another ingress had no undoing either.
- **Two restarts at the same number**, seconds apart, are a replay to anybody who sees them. The generator doesn't repeat a count.

Random faults also say little about routing's repair rules: with any one of five removed, the property test still passed,
as a link that comes back resynchronises everything. Each rule now has a test that fails without it.

## The details at 85d7d45d

The manual gives only the outline of these.

**What is checked**

The judge is stricter here. Once a source and its path have been healthy for 3 s, nothing may be skipped. The simulator also checks that routes never loop, that they settle on the shortest paths, that every viewer gets `ended` once all sources have finished, and that no state outlives its clients. Stalls that players can wait out may change the source at most four times in five minutes. With `-operated`, takes meet cuts, pauses and restarts, and viewers must end up with the operator's last word. [Unavoidable breaches](../docs/guarantees.md#known-breaches) are counted separately.

With `-events`, or `events: true` in a scenario, each channel also has cues, captions and a state track. They are judged by payload: each event comes once, within its budget, if its pictures came on time, and state never goes back or sticks.

With `-blanks`, or `do: blank` on sources, one source or the whole programme goes [blank](../docs/blank.md). That excuses no skip. Viewers must leave a blank source within two groups of its time, unless both are blank.

With `-slate`, or `slates: [RELAY]`, each channel has a slate. Viewers must get it in an outage, and a group that it takes from a real source counts as skipped.
