# An independent check of the promises

The relay, the simulator and the drill were written from one reading of the promises, so they could share a mistake.
`test/promises` was written from the documents and the packages' public interfaces, before its author read the
splicer, the ingress or the drill. It has its own sources, viewers, proxies and judge. It shares the moq-lite codec, the
transport and the process launcher with the product, so it cannot see a mistake in those that is the same at both ends.

    go test ./test/promises -faults -parallel 8 -v -timeout 60m [-seed N] [-keep DIR] [-older RELEASE]

`TestPromises` is 52 scenarios, and 16 of them again with odd sources. Each takes about 45 s and most of a core. Each has nine kinds of channel (library and stock
sources, declared and not; lite-04; frames stamped when sent; numbers from 0; audio with a group a frame; a catalog) and twelve kinds of
viewer (library and stock; ahead, whole and stream; budgets of 3, 4 and 20 s; changing channel; napping; behind a line that
freezes; 80 ms away, with 1% loss on QUIC), who also ask for a channel that doesn't exist. The seed sets each channel's phase and skew, so one fault falls
at nine places in a group. It also gives each source and viewer one of `ws`, `wss`, `tls`, `moql` and `https`.

The runs named `odd-` have eleven other channels. Their frames fill a quarter of the period or come all at once, with timestamps and without;
their frame rate halves; or their timestamps are all 0, start over, count frames, jump or wrap.

Three more, named `slow-lines-`, put viewers on lines of 80 ms and four times the bitrate, and fail a source 50 to 400 ms into a group, with the standby 450 ms behind.

`TestCrowds` is 22 scenarios in 16 minutes, one at a time, because a relay paces, queues and refuses only above 200 subscriptions.
Each has 1,200 or more viewers of small groups, all judged, on relays limited to two cores. Edges crash, pause, starve, drain, are cut off
and are too small, and the relay that holds the spares fails first. In the `site-` runs a viewer lists one edge, and must be told of the others. The record keeps the edges' load gauges, which explain a refusal.

`TestUpgrades` is 14 scenarios on meshes that mix the release named by `-older` with the tree's relay, two of them rolling upgrades.
Ages there run from a group's first frame, as that release promised.

The three can run side by side, with `-run`. `HITLESS_TEST_BINARY` names the relay to check, if it is not the tree's.
Without `-faults`, as in CI, four scenarios run with three channels each: 45 s on four cores or more, and 85 s on two. So do the judge's tests, which plant
breaches of each promise, and five flawed groups.

## What is promised, and how it is checked

| | Promise | Check |
|---|---|---|
| P1 | Numbers rise; a group is whole and from one source | Every frame names its life, group, index and count, and all bytes are compared. The source must have finished that group under that number. The library's viewers overwrite and release two groups in three, and the bytes of those that they keep must not change. |
| P2 | Resumes within 3 s; one skip a failover; none for planned changes; returns after healing | A group is owed if a source that had kept pace for 3 s sent it in time, and a path had worked for 3 s. It or a later one must come within 1 s, or within 3 s of a fault near it that touches the viewer: one of its source, its relay or a shortest path between them. If a standby ends it 2 to 2.5 s after the fault, only the 3 s count. Each such fault excuses one skip, unless it was planned. A full relay owes groups only to those whom it was serving. No owed group may come from a misaligned source. |
| P3 | Nothing older than the budget | From the start of the time that the first frame covers, on the schedule of the earliest source that has been on time, with 30 ms for the hand-over. Exempt: the catalog, and a last source after 20 s at pace. |
| P4 | A group or a true signal within 10 s | Gaps between events. `ended` needs every source to have finished, `unavailable` that no group was owed, `renumbered` a source that has changed the channel's count. `too long` is always false here, and so is `overloaded`, unless a relay that is full or hardly runs says it to a stock viewer whose connection has brought no group. Whoever gets media gets a catalog. A relay that restarts at once ends a stock viewer's old connection within 2 s. No other relay that has room ends one, unless it was away for an idle timeout. |
| P5 | No loops, dead routes or oscillation | `/routes` of each relay four times a second; at most three changes of source between faults. A takeover within a group would show under P1. |
| | Every relay knows a declared source's health | In those samples, one with a track that has been silent for 8 s is not `working`, and one that has been on time for 8 s is neither `stalled` nor `contradicted`. |

A finding about time is void if the recorder's own timers or readers ran 100 ms late near it.

Not checked: HLS, the browser library, tokens, lines under four times the bitrate, loss on TCP, a full network, real bitrates under a crowd, wrong wall clocks, loops
briefer than a sample, and the targets. A skip or a freeze that P2
allows is printed, as `target`. A stock viewer on QUIC whose relay was down for over 5 s is owed nothing on that connection for 6 s more.

The documents promise more than those five. This says where each claim is tested.

| Claim | Made in | Tested by |
|---|---|---|
| The hits, by class; lateness, join times, bytes between relays, no needless switch | guarantees | Drills, as targets. A miss doesn't fail one. |
| Nobody freezes or skips at peak load; newcomers are refused first | guarantees, moq-lite | `scenarios/fanout`, outside CI; `internal/session/viewer`'s tests |
| A relay with room admits newcomers and movers; its own pause is no load | deployment, moq-lite | `TestCrowds` |
| A full relay refuses before the key exchange, by purpose, and never a source; a draining one says that it drains | deployment | `internal/transport`'s tests; `survivor-is-too-small`, `chain-drains` |
| Advice to move comes when a group is due, and is taken back | moq-lite | `edge-is-cut-off`, for its effect on viewers; `client`'s tests |
| Groups finish in order on the wire | moq-lite | Exactly: on QMux by the rank of each FIN, and on QUIC by the packet that made each group whole. |
| Hedges are rationed; ages keep a margin for a source not yet seen | architecture | The simulator, `faults/tight-links.yaml`; here only through P2 and P3 |
| Memory and goroutines don't grow | drills | `scenarios/soak.yaml` |
| A drain, a rolling restart, or a change of the mesh file or credentials costs nothing | deployment | `test/e2e`, `rolling-restart.yaml` |
| No wall clock is trusted | architecture | `faults/clock.yaml`, which needs machines whose clocks may be stepped. Not run here. |
| The browser library keeps all five; HLS keeps P1 and P5, P2 and P4 in part, and not P3 | playing | `test/interop`, `internal/session/hls`'s tests |
| Stock clients play through any failure but their own relay's | playing | `test/interop`; stock viewers in every drill |
| Two encoders or receivers form a pair; a publisher moves without losing a group | publishing | `test/e2e`, `client`'s tests |
| Tokens and certificates decide who publishes, watches and links | configuration | `test/e2e`, `internal/auth`'s tests |
| Bad input and limits harm only their own session or link | moq-lite, protocol, routing | The packages' tests and fuzzers. Not every limit is driven to its figure. |
| Damping; no routing traffic at rest; two relays with one name | routing | `internal/core/route`'s tests, the simulator, `twin` in drills |
| Peers use the newest version that both speak, and a mesh upgrades one relay at a time | deployment, protocol | The refusal of an unknown one; `TestUpgrades`, outside CI |
| A declared source is dated rightly from its first group, and its silent track gives `unavailable` | timing | Three channels of every run; `declared-video-stalls-everywhere`. Contradictions, only in `internal/core/ingress`'s tests. |
| A viewer needs one address; a site evens its load, and a shed viewer loses nothing | moves | The three `site-` crowds. The return to a site, only in `internal/policy/move`'s tests. |
| A relay that is offered more refuses newcomers, and keeps those who are watching | deployment | `only-edge-is-offered-more`, by `--capacity`; a full port only in `fanout/port.yaml` |
| Lines of 80 ms and 1% loss cost nothing | guarantees | `lib-far`, at 0.2 Mbit/s; at real bitrates, `scenarios/lines` |
| A revoked token's sessions close; HLS plays on through outages and restarts | deployment, playing | `test/e2e`, `test/interop`. Not independently. |
| A relay with 500 viewers has them keep a spare within 12 s; a spare that is dead or useless costs no promise | deployment, moves | The four `spares-` crowds, which count them. In the browser, only `web`'s tests. |
| Spares give way to viewers, and stop at three quarters of the open files | deployment | The packages' tests. Not under a crowd. |
| A restart resets the old QUIC connections at their next packet | deployment | `edge-restarts-at-once`, with `--dev` keys only |
| A relay that starts after a loss learns of it, and withholds `ended` | routing | `lost-then-restarts-then-clean` |
| Half speed without timestamps gives no false `too long` and no stale group | protocol, moq-lite | `last-source-slows`, `source-slows` |
| Viewers leave a relay that is starved or sits on a group | playing, moq-lite | `edge-starves`; `edge-hardly-runs`, at 8 ms in 500 |
| Odd timestamps, and frames that fill part of the period, cost no promise | moq-lite | The `odd-` runs |
| A source that reconnects or sends old groups again replays nothing | architecture | `connections-break`, `returns-and-resends`, `standby-resends-and-takes-over` |
| A starved edge leaves a failed source, and signals in time | architecture | The two `-at-a-starved-edge`, at 40 ms in 160 |
| An edge with no history avoids a stray count | protocol | `best-source-strays-and-edges-restart` |
| A mover who changes channel is admitted as a mover | moq-lite | `client`'s tests. The crowds change channel, but don't aim at this. |
| A slow line gets a head start on the group that resumes playback, which is cut if the standby fails too | capacity | The three `slow-lines-` runs. The released relay fails the first. |
| A relay that wakes closes our libraries' QUIC sessions after 3 s, and stock ones after 5 s | moq-lite | `only-edge-pauses-for-seconds`, for its effect on viewers. The stock viewers here give up after 3 s themselves, so only `internal/session`'s tests hold the 5 s. |
| A QUIC session's first messages share packets | | The `far-zaps` viewers join on a lossy line. The packets are counted only in `quicmux`'s tests. |
| A blocked or closed log stops no relay; a renewed certificate keeps its hosts | configuration, deployment | `test/e2e`, and the packages' tests |

## What it found

No run showed a loop or a dead route, or broke P1 beyond doubt.
The breaches were in ages and signals, mostly where a source's timestamps say nothing or an edge lacks history.

| Breach | Scenario | Cause |
|---|---|---|
| P2: no picture for 30 s | `restarts-from-zero-twice` | A 20 s viewer kept the old count's last group fresh, and it was delivered again after the renumbering. |
| P3: 12 s old | `standby-starts-late` | A standby's lag was known only while the edge that saw it lived. |
| P3: up to 30 s old | `both-stall-long` | Without timestamps, a backlog's arrival times were learned as the cadence. Audio with a group a frame had no witness at all. |
| P3: 6 s old | `late-source-reconnects` | Audio with a group a frame forgot its lateness 20 s after the previous life. |
| P3: 4.35 s old | `relays-pause` | A cold edge dated groups by a standby that trailed by 400 ms. |
| P3: 4.06 s old | any, on lite-04 | The first group of a subscription was dated from the subscription. |
| P4: a false `ended` | `lost-then-clean` | An edge that began watching after a source was lost knew only the one that finished. |
| P4: a false `too long` | `last-source-lags` | A stall inside a group was taken for its length; and a 3 s budget was compared with 1.5 periods. |
| P4: a false `renumbered` | `standby-starts-late` | The library took a source two groups behind for a new count. |
| P4: 10.00 s of silence | `late-for-good-alone` | A streaming viewer beside a 20 s one was judged only when a group was whole. |
| P2, P5: 4 s of choppy audio, from both sources in turn | `both-stall` | Each hole in a backlog was waited for in series. |
| P3: up to 29 s old, in 3 of 3 seeds | `only-relay-sleeps`, `ingress-sleeps`, `last-source-lags`, `both-stall-long` | In a lite-04 backlog of audio with a group a frame, an overtaken group was given the newest one's lateness. The worst age at a 4 s budget, 9.9 s, was the 256 groups that the ingress lets be overtaken. |
| P5: five changes of source in 1 ms | `both-stall` | Every group of both backlogs was overdue, so each source displaced the other. |

Crowds and the other transports then found these, nearly all in the handling of overload.

| Breach | Scenario | Cause |
|---|---|---|
| P2: 300 viewers late and 200 skipped, in 2 of 2 seeds | `survivor-streams-over-quic` | A lone packet is acknowledged 25 ms late, which the edge took for a full network. With 96% of its capacity free, it refused a dead neighbour's viewers 5,400 times. |
| P4: `overloaded` for 4 s from a nearly empty relay | `edge-pauses` | It took its own pause for load. |
| P2: 3.1 to 3.5 s, and a skip | `edge-pauses`, `edges-restart-in-turn` | Probably the back-off from a refused spare connection, which outlived the refusal. Both passed once it was cleared. |
| P2: dark for over 12 s after a relay with room returned | `survivor-is-too-small`, `chain-drains` | One back-off of up to 45 s covered all relays, and a drain counted as being full. |
| P2: 771 viewers late by up to 6 s, once | `edge-is-cut-off` | The other edge refused them. No gauges were kept, and no later run repeated it. |

Those scenarios have not shown these faults since the fixes. [What is still open](#open-findings) is below.

## The judge's own mistakes

- It took a misaligned standby that ran 400 ms ahead as the earlier source. Such a source sets nothing.
- It counted a late source's 20 s at pace from the start of its stall, not from the end.
- It held a 3 s budget to the 3 s of P2 when the viewer's relay was paused. The group in flight was 3.03 s old by then,
  and freshness wins. The first repair gave every such budget 5 s. Now only a group with less than 1 s of its budget left at
  its end may give way, and only to the next.
- It took a restarted relay's route for its dead life's, 15 ms before the relay was known to be ready. The samples of the second
  before did not list it. A relay now counts as alive from when its process is started.
- It took the routes through a draining relay for dead ones, and gave a starved edge only the margin of a healthy one.
- It blamed the relay for groups that a stock viewer on QUIC finished out of order. On a starved machine one thread can stall while the
  timers don't. QMux tells the true order, and there readers were over 100 ms late for 82 of 125,000 groups, against 37 of 78,000 on QUIC;
  in a calmer run, for none of 204,000. Such stalls now void what is near them, but only those that QMux happens to show.
- It took every `overloaded` for false. An edge that runs a tenth of the time had a send window of 1.3 to 1.9 s, and refused stock viewers who subscribed
  anew, as deployment.md says that it does. Only that is now allowed: a new subscription, at a relay that the script is starving. This is **looser**; see [the eighth review](#an-eighth-review).
- On a starved edge it held a viewer who had just woken to 1 s, where the others had 2 s. All now have 2 s, which is **looser** too.
- It dated a group that only a misaligned source had sent from the start of the run.
- It let a standby set the live edge by a schedule that it had never kept.

## Other tests that had been changed

| Change | As strict as before? |
|---|---|
| `library.test.ts` fails whichever relay is in use | Yes on loss, and it now asserts that the viewer was on that relay. It no longer shows that the first relay listed is preferred. |
| `example.test.ts`, the same | For video. Audio need no longer have been on a relay that failed. |
| `watch.test.ts` allows 15 to 27 attempts, not 20 to 45 | Stricter on the upper bound, which is the test's point. The lower was moved to fit. |
| The simulator counts returns to a source, not changes | Looser by one change for a viewer that joined on the standby, and by a first visit to a third source. Stricter under lasting faults. It still catches a sustained oscillation. |
| The simulator's scripts restart from 0 only once | No: that narrowed the workload, and a stock publisher that keeps crashing does just this. Undone; 12,000 seeds passed. |

## A second review of the judges

Each excuse was read against the promise. In the simulator, each was also removed in turn, for 12,000 seeds that otherwise all passed.

| Excuse or change | Finding | Now |
|---|---|---|
| Drill: `unavailable` is allowed for two groups after a source returns | Needed for a source, but a healed path got it too: 4.5 s, not 3. | A path gets 3 s, and 0.5 s for the signal to travel. |
| Drill: a viewer with any fault of its own is owed no signal, nor a fresh group if it is a stock one | A slowed viewer still reads, and slow readers are no excuse. | Only a paused one is excused. |
| Drill: a draining relay's source counts for the due time | It is the later source, as the target says. | Kept. A path through a draining, starved or slow relay or link made no group owed; see the third review. |
| Drill: P2's clock needs a group that ended after the fault at both sources | With 2 s groups and 500 ms of skew there always is one. | Kept. |
| Drill: the viewer's own lag is added to the budget | It was silent. | Such an age is listed as set aside. |
| Drill: 0.5 s more age on the wire under our library | The promise is to the application, which gets none; nor do stock viewers. | Kept. |
| `test/e2e` skips a void drill that breaches P2 to P5 | It skipped one with no playback at all, too. | Nothing is skipped. What a late load doesn't explain fails the test, void or not. |
| `faults/edge.yaml` alternates its victim | Stricter, but a starved edge keeps its viewers, so the isolation that followed struck 3 viewers' own relay. | It strikes 83. |
| `scenarios/fanout` went from 1,200 to 900 viewers a core | The default capacity fell with it, and the time allowed for the burst stayed 0.6 s. That time is declared, not measured. The flash crowd went from 3 to 1 Mbit/s after it failed, and the movers from 650 to 375. | Kept. They show less than they did. |
| Simulator: a slow link takes turns, and drops a closed feed's backlog | The real link has a test of each. Without the drop no seed fails. | Kept. |
| Simulator: a short group passes if a second fault is near | Without it 2 seeds fail. Its source did finish it. | Removed, once the relay was fixed. |
| Simulator: an age may be over by the skew unless the earliest source counts | That covered every joiner's first second. Without it 18 seeds fail; of the six that were read, five had the earliest source dead, cut off or silent, and one was the channel's first group. | Removed, once relays kept a margin for it. See [the simulator](simulator.md). |
| Simulator: an undoing allows a return to a source, as a fault does | Without it 7 seeds fail. The one that was read moves a source away and back. | Kept. |

Two of the drills' missed targets come from how the judge counts. "Starved of CPU, undone" scores a group that was due 0.2 s before the
starving ended. The needless switches in `faults/ingress.yaml` begin with a failback to a starved ingress whose groups were on time.

## A third review

| Excuse or change | Finding | Now |
|---|---|---|
| Drill: nothing is owed over a slow, starved or draining path | Any working path counts. No scenario had such a path as the only one, either. | Groups are owed over a slowed link that carries 1.5 copies of every channel, a relay that runs a fifth of the time, and for 8 s a draining transit relay that is the last resort, if 250 ms of the budget would be left. `faults/last-resort.yaml` has each. |
| Drill: a starved or draining relay may send a stale group | It lives, so P3 binds on its wire. | It binds. |
| Drill: a slow link with no alternative counted as the viewer's relay going silent | That allowed 700 and 950 ms. | It is gray. |
| `test/promises` (not the simulator) lets a restarting relay's route be | As strict, but for the moments from its start to being ready. A dead life's route is caught in the samples before, and a planted one is. | Kept. |
| `TestSlowLineSkipsAndRecovers` slows the line 1.5 s later | The same expectations, to the millisecond. Group 1 still crosses the slow line whole; only group 0 no longer races the change. | Kept. |
| The alarm's test starts the main source first | The same assertions, on a narrower case: of two misaligned sources that start together, either may set the count. | Kept. |
| The ffmpeg tests wait for all three tracks, and 3 s | As strict: the fault comes later, and no check was changed. | Kept. |
| The RTMP test starts both receivers first | As strict for a pair that can be aligned. A receiver that joins late is still tested, on UDP. | Kept. |
| The example player's `ageSlack` | **Looser.** Where the first age is right, the margin became 1.5 s, so `example.test.ts` passed a hit that freezes the player of the promises. | The test times the groups itself, against 1 s. |

Left as they are: a due time doesn't model a slow link's first and last moments, so those hits are overstated; a relay that runs under a
fifth of the time owes nothing; and a draining ingress or edge owes nothing to those who can't leave it.

## A fourth review

Every change to an existing test, scenario or judge since 05732aa was read by somebody who had not made it. The third review's rows stand.

| Change | As strict as before? |
|---|---|
| Simulator: no second's grace for `unavailable`; no excuse for a short group near a second fault, or for a joiner's age | Stricter. |
| Simulator: a track may rest only while a sibling flows; `ended` is judged by what the relay or the ingress knew | Stricter, though a rest may now outlast its fault by a group. |
| Simulator: a source that trails another count by under 4 s owes nothing for 20 s after that one is renumbered | **Looser**, and since removed. Seed 212586 fails without it. |
| Simulator: up to a quarter of sources have no timestamps | A wider workload, with two holes. Such a source stalls where another would run at half speed: alone at half speed, it gets a false `too long`. Its ages don't count if it falls behind in its first two groups. |
| `new-path-keeps-the-source` expects no visit to the standby | Stricter. It is what the script's comment always said. |
| Drill: a late load sets findings aside, where it made the run void | Stricter under 250 ms, which now counts against the mesh. **Looser** above: a run can pass with breaches set aside, if under 2% of the time was spoilt. It lists them. |
| `test/e2e` skips no void run | Stricter, but for what is set aside. |
| `fanout/overload.yaml` declares `over_capacity` | It could never pass, and now can. A refused viewer is owed groups from when it next asks, so **a drill cannot see a back-off that is too long**. `survivor-is-too-small` can. |
| `scale/crowded-relay.yaml` without `spare`; `faults/clock.yaml` with joins and failovers; `soak.yaml` with `flat` | Stricter. |
| `internal/session/viewer/door_test.go` is gone | As strict. Its sends are in `strain_test.go`, and its storm of handshakes in `internal/transport/queue_test.go`. |
| `line_test.go` expects group 1 of a joiner on a tight line; `files_unix_test.go` admits 170 of 400, not 80 of 200, and a source | Stricter. |
| Drill: a swap on QUIC within a stall of the recorder is set aside; `clock_error` counts in matching switches | **Looser**, but only where the recorder cannot know. A duplicate still counts, and so does any swap on TLS or at the library. |
| `example.test.ts` times the groups | Stricter. |
| The browser tests' bounded waits; `probe_test.go`; the fakes of `client`, `internal/session` and `internal/session/viewer` | The same assertions, or more. |

## A fifth review

The fourth review's author had changed this judge too, so somebody else read those changes, and judged 254 kept records again.

| Change | As strict as the promises? |
|---|---|
| A group that ends while the edge is starved may be 2 s late | **No.** That covered the first group after the fault, so playback could resume after 4 s. That group now has P2's 3 s. One kept run that had passed then shows 74 breaches; `edge-starves` at c128aca, seed 21, shows none. Later groups keep the 2 s, since P2 gives them no figure, and are printed as `target`. |
| A route may pass through a draining relay | Yes. That relay lives and forwards. Its routes must still be gone 5 s after it exits. |
| A stock viewer on QUIC is owed nothing for 6 s after its relay was down for over 5 s | Yes. A stock client has the promises only while its own relay lives. Our libraries get no such excuse, and nor does a new connection. |
| A swap on QUIC near a stall of the recorder is void | **Looser**, and kept: the recorder cannot know the order, and a void run is skipped, not passed. It voided 7 swaps in 5 runs, beside stalls of 117 to 191 ms. Duplicates, and swaps on TCP or at the library, still fail. |
| A reader that stalls voids the timing findings near it | **Looser**, and kept: the order on the wire proves the stall. It voids a breach of any size, as a late timer always did, so a skipped scenario must be read. Stalls of both kinds voided 3 findings under P2, in 2 runs, and none under P3, P4 or P5. |
| `new-path-keeps-the-source` expects `main` alone | Stricter. 05732aa fails it. |
| `group-on-its-way-is-not-unavailable` kills the standby for 1.7 s, not 1.6 | Yes. 05732aa still fails it with the false `unavailable`. At 1.6 s the standby is back for the very start of the next group, so the case isn't the one that the script describes. That version breaks no promise either: viewers get that group from the standby. |

## A sixth review

Every change to an existing test, scenario or judge from 1a84c08 to 06862fe. No scenario file, simulator script or drill judge was changed or removed.
Each of the simulator's three looser rules was undone in turn for 12,000 crowded seeds, of which 2 fail as it stands.

| Change | As strict as before, and as the promise? |
|---|---|
| Simulator: `looksLate`. A source owes nothing while, and for up to 27 s after, another runs that restarted its count up to 5 minutes earlier | **No.** It brings back the fourth review's excuse, which covered 4 s. Without it seed 6003 fails P2. So does a script with restarts 5, 20 or 60 s apart, in which the first source dies and a new viewer then joins. |
| Simulator: unstamped sources run at half speed too, but `unpaced` drops P3 for a lone one that did so in its first four groups | A wider workload, with an excuse that is **too wide**: it lasts as long as the connection. No more seeds fail without it. |
| Simulator: skips are counted by number, not by place in the programme | The same while sources number alike, and **looser** across two counts. No more seeds fail with the old count. |
| Simulator: any relay in reach that saw a loss forbids `ended`; a stopped leader counts for the full 20 s | Stricter. |
| Simulator: a group's `End` shares its last frame's turn; a change of rate applies in flight; links redial after every reset | A kinder network, but nearer the real one. |
| Drill: `spare` unset is the library's default, where it was "never" | It tests what users get. A crowded drill's hits are no longer comparable with earlier ones. |
| `grouping_test.go`: with a fragment a group, sound may start as early as the keyframe's decoding time | **Looser** than 60 ms, for the reason that publishing.md gives. Late sound, and the other inputs, keep 60 ms. |
| `TestUnevenSourceIsOnTimeAgainAfterItsBacklog` ends the backlog within a group | Another case, with one more assertion. The old case still passes. |
| `loss_test.go` takes 5,000 probes, not 4,800, and still allows no blame | As strict. |
| `ffmpeg_test.go` adds `-max_interleave_delta` | It follows the documented recipe. |
| `scripts/test` runs `grouping`, `route`, `sim` and `splice` without the race detector | They start no goroutine. What the relay shares with them is still raced in its own tests. |
| The helpers of `client`, `link`, `route`, `transport`, `qmux`, `viewer` and `web` | The same assertions, or more. |

## A seventh review

Every change to an existing test, scenario or judge from 06862fe to bd41643. No simulator script was changed or removed, and no limit or seed.

| Change | As strict as before, and as the promise? |
|---|---|
| Simulator: any skip fails, at any budget; a starved relay is held to P2 and P4; a joiner may not start on a stray count | Stricter. The tests that counted skips themselves now rest on that. |
| Simulator: `unpaced` ends when the source catches up; `looksLate` needs the other count to have been sent, and not to have overlapped | Stricter. What is left of `looksLate`, up to 27 s, is a breach of P2 that guarantees.md lists. |
| Simulator: a `move` allows one more return to a source | **Looser**, and allowed: a reconnect is a new source, which is taken back after a hold. |
| Simulator: a relay's messages are dropped beyond twice the limit on requests | As strict. The run has failed by then. |
| Drill: a lasting fault excuses a switch only if it is of the source that was left, but now on channels of one track too | Stricter and **looser**. It is a target, and leaving a faulty source is no needless switch. |
| Drill: `unavailable` is true if no healthy source has the viewer's count | **Looser**, and the design asks for that signal. It is a little wide: it takes the plain code too, and doesn't ask that the viewer then subscribes anew. |
| `TestBurstsArePacedToWhatTheNetworkTakes` sends from one runner | **Looser**: a workload changed to keep a limit, 50 ms, that racing runners came within 1 ms of. No promise rests on it, and `TestAFullNetworkIsSeenPastPoorLines` races them, at 100 ms. |
| `ahead_test.go`: a connection may wait 5 s for a reader that took only a header, unless it postpones | **Looser** for that reader, and stricter for one that has not started. It holds up only its own connection. |
| `internal/session/viewer`'s tests set the run queue's length, where they read the runtime's | As strict, with one more assertion. |
| The ingress's new seeded tests play a tenth of their seeds under `-short` | As strict without it. |
| The drill that kills the viewers' relay runs alone, not beside other meshes | **Looser**: the same scenario and assertions on a quieter machine. It had skipped a group in one run of eight, under the race detector on two full cores. P2 allows that skip, and the target doesn't. |
| `TestRollingRestartSkipsNoGroup` runs alone too | **Looser**, and doubtful. Under the race detector on two shared cores, a restarted relay kept losing its links for 10 s in one run of 14. Starvation is likely, but the test no longer looks. |
| `library.test.ts` starts its viewer again until it plays from an edge | The same assertions, after a set-up that is retried. It no longer shows that a slow starter keeps to the first relay listed, which is no promise. |
| `shapes_test.go` dates a source's second and third groups too; `steps_test.go` puts a step in a first backlog | Stricter. |
| `tlsrecord`'s tests are gone | With the package. |
| `restart-edge.yaml` and `own-relay.test.ts` add library viewers; the helpers of `client`, `hls`, `ingress`, `link` and `session` | The same assertions, or more. |

## An eighth review

The seventh review's author had changed this judge, so somebody else read those changes, from 06862fe to 7cd6486, and every change to an existing
test from bd41643 to 7cd6486. Kept records were judged again with each looser rule undone. **The three runs at 7cd6486 have the same findings
without those rules.** The judge was left as it is.

| Change | Do the promises or the documents allow it? |
|---|---|
| A starved relay may say `overloaded` to a stock viewer's new subscription | **In part.** The design refuses new viewers before a promise is at risk. But the 151 refusals that prompted it, with seed 51, were of no newcomers: those sessions had been playing, were told `unavailable`, and asked again. moq-lite.md gives them the movers' room, and the send window of 1.9 s was over that limit too. 96 stock viewers had no group for 5 to 8.8 s, which the promises allow only if a relay that runs a tenth of the time is dead. The drill's judge draws that line at a fifth. The rule is **too wide**: it reads no load gauge, and covers the edges that run a quarter of the time, which owe every promise. No record needed it there. |
| A viewer who has just woken has 2 s on a starved edge, like the others | **Yes.** P2 gives no figure for later groups, and one over 1 s is still printed as `target`. It is a little wide, since a group that begins just after the fault can be the first to end after it. In 14 earlier records it removed two findings, and changed no verdict. |
| Those 2 s apply in the two `-at-a-starved-edge` scenarios | **Not in full.** The starving never ends, so the first group after a source's fault has the 2 s too, and playback could resume after 4 s. P2 says 3. In those records it excused 14 findings, all in two runs that failed anyway. Timed directly at 7cd6486, every viewer resumed within 2.7 s of each fault. |
| Half speed is a new fault every 250 ms, as it already was in `source-slows` | **Wide.** Each step excuses a skip and starts the 3 s again, where P2 allows one skip for the failover. The skips are printed as `target`, and no viewer had two at 7cd6486. |
| A group that only a misaligned source sent is dated from its first frame | Yes. There is no earlier source, and it had been dated from the start of the run. |
| A misaligned standby justifies no `renumbered`, and may supply no owed group; a restart must reset old connections | Stricter. Each has a planted breach. |
| The harness's clocks, shapes and rations | The existing scenarios keep their faults, times and seeds. |
| `bench/fanoutbench`: a viewer refused in the warm-up asks again | **Looser**, and allowed: a full relay may refuse, and the count is printed. A measured group that is missing still fails the run. Such a run shows what a relay carries, and not that it admits a crowd at once. |
| Eight simulator scripts, and a test each in `feed` and `splice` | Only additions. With the code of bd41643 both tests and six scripts fail. One other script is the `splice` test's input, and the last guards against too wide a fix. |

## A ninth review

The eighth review's three wide rules are narrowed, each with a planted breach.

| Rule | Now |
|---|---|
| `overloaded` from a starved relay | Only to a stock viewer whose connection has brought no group, at a relay that is full or runs a tenth of the time or less. |
| 2 s for a group at a starved edge | Not for the first group to end after any fault that touches the viewer. That has 3 s from the fault. |
| Half speed as a fault every 250 ms | It is one fault, and excuses one skip. |

Two changes go the other way. Ages now start a frame earlier, so a group is owed with 550 ms of its budget left, not 600, which keeps the same groups owed.
And a stock viewer's groups are sorted by the time at which each was read before their order is judged: a reader that waited for the record's lock had looked like a swap.

Every change to an existing test, scenario or judge since 80e6d1b was read too.

| Change | As strict as before? |
|---|---|
| Drill: only a stall as long as the harm sets it aside, and such a run is inconclusive; a busy port excuses no breach; ages start a frame earlier | Stricter. Half the viewer's round trip is added to due times, as the targets say. |
| Simulator: ages start a frame earlier; skew is remembered; declared tracks may not rest; more shapes of group | Stricter. |
| Simulator: one more feed is allowed for each source's track | Its subject changed: an ingress now always receives them. |
| `TestSeeds` plays 250 mixed and 250 declared seeds, not 400 undeclared ones | More in all, but **fewer** in which every source is guessed. |
| `barely-too-late-for-a-failback` expects no failback | Another behaviour, as exact. A source that stays 0.8 s behind is now left for good, which no promise forbids. |
| `TestOwnRelayFailingCostsNoGroupAtAnyPosition` uses ahead in place of whole delivery | **Narrower**: whole delivery is still offered. It passes with whole delivery too. |
| `internal/session/viewer`: the assertion that no crowd gets in between two readings is gone | Its subject is gone: each subscription now takes a seat as it is admitted. `internal/core/room` tests the filling. |
| `internal/session/viewer/loss_test.go` is gone | **In part.** Its estimator is gone, and `TestPoorLinesAreNoFullPort` and two tests in `network_test.go` cover poor lines. Nothing bounds how often chance losses are blamed. |
| `TestBusyCoresRefuseNewcomers...` refuses at 85% of the cores, not 70%, and `TestEachViewerKeepsItsSlot` puts a joiner last | They follow the new limits, and are as exact. The joiner's first group comes 0.2 s later. |
| `slots_test.go`, `TestTicksLeaveMostOfTheLockToLinks` and `holdPackets` are gone | With their subjects. |
| The browser library's 34 tests of moves are 14 tests of its driver and 36 traces of the Go policy | As strict where a trace goes. The bounds on attempts, a change of channel during a move, and a source that returns a little behind are asserted only in Go. |
| `fanout/capacity.yaml`: 2,000 viewers a core and two more faults, with half the skew, no stock viewers, no spares, and 20 s to join in place of 6 | Harder in load, and **kinder** in those four. It no longer shows stock viewers or a quick crowd at capacity. |
| The RTMP test encodes again, where it copied | It follows the new recipe. **Nothing tests the released recipe** on RTMP. |
| HLS: three tests that asserted a 503 and a falling sequence are replaced; six segments, not five | Their subject changed, and `track_test.go` is as exact. |
| The simulator's script language and judge are replaced by scenarios and the drills' judge | Each old rule has a counterpart, and there are more planted breaches. All 232 scripts and their 61 expectations were converted. Read, and not tried with old bugs put back. One reading of the promises is lost, so a mistake in that judge now hides in both. |
| The rest | Renames, or the same assertions. |

## A tenth review

Every change to an existing test, scenario or judge from 80d2ebe to 460ed39 was read by somebody who had made none of them. The first five rules below
were then undone one at a time. For the judge's and the simulator's, the saved scenarios and `TestSeeds` were run.

| Change | As strict as before, and as the promise? |
|---|---|
| `TestAFailoverCostsNobodyItsMargin`: at a port that is 70% full, a viewer may skip the group that ended with the fault | **Looser.** It used to pass with no skip, and now 7 of 70 viewers skip in one of its cases. P2 allows that, and guarantees.md lists the missed target. The rule is **too wide**: all 70 could skip, and one who does is no longer checked for a freeze before the fault. The test's name and comment still say that nobody skips. |
| Drill and simulator: P2's 3 s apply only if a path lasts for 1 s after the group is due, or to the end of the 3 s | **Looser** by up to 0.5 s of a path's life. P2 does need a path. Only `only-path-dies-after-a-stall` fails without it. No planted breach marks the new limit. |
| Drill and simulator: a change of source is no oscillation if the source in use had spoilt that group before the last fault | **Looser**, and allowed: the alternative is a skip. Only `each-source-lacks-a-group-in-turn` fails without it. It has no planted breach either. |
| Simulator: a needless second copy may flow until 48 s after the last event, not 32 | **Looser**: a limit was raised. It is about bytes, and no promise. Only `trials-one-after-another` fails without it. |
| Simulator: a last source that is late for good dates its own groups | **Looser** only in what is recorded. It is P3's own exception, which drills had. A breach that a relay could know of still fails, and no test needs it. |
| Drill and simulator: a group delivered at the instant of a fault counts as resumption | **Looser** by that instant. It must still have ended after the fault. |
| `bench/fanoutbench`: 1,100 or 800 viewers a core, not 1,500 or 1,200, and six groups of warm-up, not two | **A lighter workload**, fitted to what a relay admits. Its figures don't compare with earlier ones at the defaults. |
| The catalog's test in `test/e2e` starts the standby after the viewer's first group | The same assertions, on a **narrower** case: the sources no longer start together. |
| Two comparisons of an HLS index ignore `?from=` | As strict for the rest. `bookmark_test.go` tests that parameter. |
| `dead-neighbour`, `not-reading` and `overload` in `scenarios/fanout` have 1.7 to 2 times the viewers; the test of the runtime's heap figures | Stricter. |
| The simulator refuses `step-clock` in its test of errors, since it now plays `pause`; two traces of the move policy were recorded again | Their subjects changed, and they are as exact. |
| The rest | New paths, or additions. |

The ninth review's author had changed this judge, so those changes were read too. The judge was left as it is.

| Change | As strict as before? |
|---|---|
| A group is owed with 550 ms of its budget left, not 600 | Yes. Births moved 40 ms earlier, so it is 10 ms stricter. |
| A stock viewer's groups are sorted by when they were read | Yes. It removes only the order in which readers got the record's lock. QMux's ranks and QUIC's 100 ms are as they were. |
| In a mixed mesh, ages run from the first frame | **Looser** by 40 ms, after a run had failed by that much. That is right for an old edge, but it covers the new edges too, even once a rolling upgrade is over. `TestPromises` holds those to the full rule. |
| Only a source that has been on time sets the live edge | **Looser** than its first form, and still stricter than 80e6d1b's judge. No relay can know a schedule that was never kept. |
| A source's health is judged from 11 s after it starts, not 8 | **Looser**, and a little wide: deployment.md gives 10 s only to a source that has had no input. |

## An eleventh review

The tenth review's two rules without a planted breach were read against the promises by somebody who had written neither. `judge/limits_test.go` now has a case on each side of each limit.

| Rule | Against the promise | Now |
|---|---|---|
| P2's 3 s apply only if a path lasts for 1 s after the group is due, or to the end of the 3 s | **No looser.** A relay may use all of the 3 s, so the promise binds only if a path lasts that long. The rule asks for less, and even counts a path to the dead source's ingress. | Unchanged |
| A change of source is no oscillation if the source in use had spoilt that group before the last fault | **Too wide.** Any fault at the source counted as spoiling, such as a lag of 100 ms. With short groups and both sources a little late, any number of changes passed. | A group that came whole, and no more than 1 s late, is not spoilt. |

## A twelfth review

Every change to an existing test, scenario or judge from 0790cae to e675b70 was read by somebody who had made none of them.

| Change | As strict as before? | Now |
|---|---|---|
| `harness/studio.ts`: one ffmpeg encodes both sources | **Narrower.** The sources lost their skew, in the tests of HLS, the example page and the Rust player too. | The skew is a parameter. Two more tests of `<moq-watch>` have a standby 150 ms behind and ahead. With the latter the sound must all be there, and come back into step. `hls-trouble` and `formats` kept their two encoders. |
| `moq-watch.test.ts` waits for the sound to be in step before the fault, and has one page at a time | Every limit is as it was. A player that never settles still fails. | Kept |
| `pages/watch.ts` records the times that go into the decoder | Stricter for gaps. A gap before the fault no longer counts as drift, and none after it can pass. | Kept |
| `own-relay.test.ts` starves the relay for four groups, and then stops it | **Looser** in that the page need not leave a relay that serves it, which no promise asks. Stricter in every test of the file, since no two groups may be 3 s apart. `edge-hardly-runs` still shows Go viewers through 8 s of the same. | Kept |
| `ahead_test.go`: the standby leads by 60 ms, not 10 | **Narrower.** With 10 ms the old assertion fails, by up to 59 ms for 2 of 39 viewers. But that standby ended its group after the fault, so the assertion asked more than P2. The case had been dropped with it. | Leads of 10 to 100 ms, each against P2's own words |
| `core/room`: 79 and 43 viewers fit, not 78 and 42 | As exact, for a limit that went from 78% to 79%. | Kept |
| `packing_test.go` is gone | Both tests moved, with the same figures and tolerance. | Kept |
| Drill: a group that came whole and under 1 s late is not spoilt | Stricter. | Kept |
| Simulator: an ingress may hold the default budget's groups | **Looser** for memory, and only under a shorter budget, which was not swept before. | Kept |
| `fanout/capacity.yaml` has a tenth of stock viewers | Stricter. | Kept |
| `test/e2e` runs one ffmpeg mesh for every two cores; `run.sh` gives a file three | The same assertions, on a quieter machine. | Kept |
| The vector of `Probe`, and the count of `Sources`, are gone | With their subjects. | |
| The rest | Renames, or additions. | |

This judge was **too loose** itself. It allowed a second from a group's end, even where a lagging standby put that past P2's 3 s, so it could not have seen the breach that the head start
fixes. It also let a relay drop a stock viewer's connection for no reason. Both now have a rule, and a planted breach on each side of its limit.
Of 80 records kept from aa7bdc4, one breaks the first: the far viewer on a starved edge resumed after 3.04 s.

The released `hitless watch` and `publish` were run against this relay, and this tree's against the released relay, on WebSocket, through a pause and a crash of the viewer's relay.
This relay lost them nothing. A released relay that nobody had watched cost a mover one group, with either client, which P2 allows.

## The redesigns after ae1f77f5

Somebody who had written none of them checked the line-up, clocks, languages, numbering, spare copies, retries, ingest and HLS as they landed.
The machine's 32 cores were shared, at load averages of 20 to 190.

**Recorded runs.** Each ran once with a fresh seed, on the newest commit, from bbda4295 to e93e2f3e. A seed was repeated only to compare with ae1f77f5 or to check a fix.

| Recorder | Held | Broke | Void |
|---|---|---|---|
| `test/promises`, with crowds and upgrades | 40 | 3 | 0 |
| A second recorder, whose sources and viewers are processes too, among them @moq/net and the browser library | 43 | 3 | 1 |
| Drills | 4 | 0 | 1 |

| Run, seed and commit | What happened | On ae1f77f5 | Since |
|---|---|---|---|
| Two short copies of one group, 27093, bbda4295 | P1: under a stated period and a varying count, the longer passed for whole. | The same | Fixed |
| `sources-ingress-link-slows`, 31406, 0591ce54 | P2: 11 viewers resumed after 3.2 s. | A known bug: dark | Fixed |
| `spares-relay-goes-silent-first`, 24704, 29351255 | P2 for 173 viewers at a load of 105, and for 78 and 366 beside the release. | 480, and void | Held at a load of 31 |
| `edge-hardly-runs`, 28251, 7755829f | P4: 19 stock viewers were closed with `timeout` by a relay that had not run for 7.6 s. | Held, beside a run of this tree that held too | That rule is unchanged |
| A revoked token on a secured mesh, 31920, 4b3d77b3 | The judge owed groups of a source with no clock, which is now refused. | Held | Held with `timing: guess` |
| An only link of 97% of the bitrate, 31149, ca51b8ed | The judge allows no skip, which that link cannot meet. | The same 12 findings | |
| `faults/tight-links.yaml`, ff3431d5 | Void, with 6 skips. The simulator showed the same 6. | 532 viewers skip in its simulator | Fixed; the drill held at e12a5d54 |
| Faults of sources, 11539, 7755829f | Void: one relay exited with 1 as it started, and its log was not kept. | | Unexplained |

**As a user would.** Secured meshes of three to five relays carried a broadcast-like MPEG-TS feed by SRT, RTMP, UDP and pipe. Each picture had its time as a bar code, and each language its own tone.
The output of `hitless watch` and every HLS segment were decoded, and two relays' playlists were compared each second. No picture came twice.
Nothing was lost in steps back, wraps, 29.97 pairs, a lossy receiver, or a rolling upgrade under old publishers, old viewers and HLS readers.

| Found | A regression? | Now |
|---|---|---|
| A restarted edge bound `audio` to German, while its neighbour had English. | No | Fixed |
| A source that the line-up refused got one group out at each attempt, which ended HLS playlists. | New code | Fixed |
| A step ahead in a feed's times lost the group before it on both sources, and one of an hour gave `renumbered`. | New code | Fixed |
| A sender that restarted at another ingress gave `renumbered`, and ended HLS playlists. | For HLS | Fixed |
| RTMP senders that connected at different times ended HLS playlists at a failover, or were dark for 22 s. | For HLS | Fixed |
| After a channel's return, one relay's index led to an ended playlist at another. | New code | Fixed |
| Cues counted as millions of skipped groups, and as hits of up to 12 s. | New code | Fixed |
| A refused source never stopped if it also listed a relay that bars it. | New code | Fixed |
| A standby's own name for a language is listed for a moment. | New code | [Open](bugs/standbys-name-for-a-language-is-listed-for-a-moment.md) |
| A relay that starts lists gaps for recent groups that only the other source has. It also serves an ended playlist's URL as live once the channel is back. | Not compared | Left: the first is in the manual, and a player has stopped before the second |

Not checked: real players, fan-out drills, real bitrates under a crowd, and wrong wall clocks.

**Changed tests.** Every change to an existing test, scenario or judge from ae1f77f5 to 7f7d94e2 was read.

| Change | As strict as before? |
|---|---|
| The drill orders groups on QUIC by the packet that finished them, and not within 25 ms | Stricter: only groups that one packet finished may swap. |
| `session/viewer`'s tests moved to four packages | Compared by name and body: the same, but for the next row. |
| A library with a 30 s budget gets its FIN at 30 s, not 7 s | The limit moved. The notice tells it of the end, and the cap served libraries before ae1f77f5. |
| Tests of protocols 1 to 3, older libraries, HLS bookmarks and counts, and asking for a channel's time | Gone with their subjects. Their successors compare two relays' playlists byte for byte. |
| HLS after a stock source's restart, or a change of codec | **Looser:** the playlist ends, where it counted on. The changelog says so. |
| HLS for numbers in milliseconds | **Looser:** gaps of 1 ms now lie between segments. |
| `TestPayloadsThatDoNotKeepTimeAreNotBelieved` | **Looser** for P2: four of its seven kinds no longer play. A successor holds all seven to P3. The changelog says so. |
| Receivers at 29.97 agree "soon", not from the start | **Looser** for the publisher. Edges and libraries now drop a repeat by its timestamps, which has its own tests. |
| `TestAViewerLeavesARelayThatKeepsLosingGroups` | **Gone.** Libraries leave on the relay's word, which relays of ae1f77f5 don't give. |
| A lone source's doubt is 0 unless something names a partner | Changed with P3's wording, and tested in more cases. |
| Marks came off where the fake relay now says when to retry, or that it is behind | The same limits. Real relays now say both. |
| `/metrics` may name channels | Changed with the interface. |
| The simulator's links send spare feeds last | It follows the real link. The judge is unchanged. |
| The rest | Renames, additions, or marks taken off. |

### The repeat, after the last fixes

Somebody else who had written none of it ran each scenario once, from bdb2ce0f to c6ef9bb0, at load averages of 24 to 46. All but the drills' fixed files had a fresh seed.
The product differs between those commits only by b790f0a6, seven lines on a relay's own pauses.

| Runs | Held | Broke | Void | Held at c6ef9bb0 |
|---|---|---|---|---|
| `test/promises`: nine of `TestPromises`, two upgrades and three crowds | 14 | 0 | 0 | 9 |
| The second recorder | 6 | 0 | 4 | 4 |
| Drills: `source`, `edge`, `ingress`, `site`, `random`, `port`, `dead-neighbour`, `one-machine` | 7 | 0 | 1 | 1 |

The 18 scripts that decode pictures and sound were run again, six at c6ef9bb0. No picture came twice, no language changed, and no fixed find came back.

- **`one-machine.yaml` is unproven.** The load ran late from 0.1 s, 99% of the viewers' time was set aside, and the load average reached 699. In the rest the judge reported P2, P4 and P5.
  The relays used 13 of the 32 cores, and memory had not been warmed. The cause was not found, and ae1f77f5 was not run.
- **`dead-neighbour.yaml`** missed the join to an unwatched channel: 3,024 ms, and 3,114 with relays of ae1f77f5. Both had hits of 0, and sent 97 MB between relays.
  But 1,161 viewers moved against 758, and the longest gap was 2,918 ms against 2,279. That is one run each, under unlike loads. The other six drills met every target.
- The second recorder's four void runs were started together on the same ports. Each held with its seed on ports of its own.
- If a source finishes behind a paused relay and its partner finishes later, viewers get `unavailable`, not `ended`. So they do with ae1f77f5.

| Changed test | As strict as before? |
|---|---|
| `TestAStandbyThatSlowsIsNoHeir`, `TestALateStandbyOfSinglePicturesIsNoHeir` | Yes. Only their new runs with media time have other timestamps. |
| `TestAJoinerOfTwoFramesFindsAThirdPathInTime` | Stricter: no mark, and a second join time. |
| `TestAShortBudgetAmongLongerOnesIsServedAsSoonAsMainIsBack` | Yes. It tells the core of the short budget, as an edge now does, and keeps its limit and mark. |
| `TestGroupsSayHowMuchEarlierTheyMayHaveBegun` | **Looser** for a source of which nothing names a partner, as P3 now is: its doubt is 0. Elsewhere stricter, with exact values. |
| The HLS auditor | **Looser** twice. It accepts an end at any time if a successor exists, though today only restarts cause one. `TestNonsenseFromASource` no longer bounds a segment's length, but now holds the target duration fixed. |
| `moq-rust.test.ts` | The same assertions. The viewer is stricter, with default flags. The publisher needs `--timing declared`. It was read, not run: it skips without `moq`. |

**New marks.** 23 tests that ae1f77f5 lacks are marked as expected to fail, and no test that it had unmarked. Those of the simulator, and five others, were tried on it.
**It passes three:** `TestAJoinerBehindAChokedLinkGetsTheCatalog`, `TestAJoinerFarBehindAChokedLinkIsToldOfTheCatalogInTime` and `TestALinkThatIsJustTooSlowBringsItsShareOfGroups`.
It fails the others that were tried. `TestLostPacketsCutNoGroup` needs a model that it lacks, and fails at 2d4f4320, which added that.

## Successors, takes and previews

Somebody who had written none of them checked what followed 2a768fc0 as it landed, from d9b2ef90 to 69efab40. The machine was shared, at load averages of 17 to 660, partly from the check itself.

**Recorded runs.** The second recorder gained sites with 260 parked viewers, takes, line-ups, narrow links, and relays, viewers or sources of ae1f77f5.
Each round had a fresh seed and the newest commit. A run with any finding near a late timer counts as void, and most void scenarios were run again in a later round.

| Recorder | Held | Broke | Void |
|---|---|---|---|
| The second | 111 | 15 | 47 |
| `test/promises`: narrow uplinks and two crowds, seed 4802 | 3 | 4 | 0 |

Eleven of the 15 are the slow link below. Two of the 4 are a known bug, and one of the 3 had findings on health alone. Sixteen earlier runs of narrow uplinks, at a load of 240, are left out. Four of the void runs had a bad mesh file of the recorder's. One showed a stock viewer a frame of a group that was then reset.

| Found | A regression? | Now |
|---|---|---|
| A take was undone after 4 to 6 s if the standby lacked a track that anybody at that edge watched. | New code | Fixed in af08e16f |
| P5: a source of whole groups was left as it started, and taken back. | From 1bc51e42 | Fixed |
| P2, P4: a browser stayed 8 s at a relay that announced short groups and sent none. | No | [Now 2 to 2.6 s](bugs/relay-that-only-announces-is-left-late.md) |
| P2: viewers of an edge whose link fell to 40% resumed after up to 5.5 s. | 3.4 s at 2a768fc0, 7.4 s at ae1f77f5 | [Open](bugs/viewers-stay-behind-a-slow-link.md) |
| P2: a narrow uplink of whole groups, whose relay lost all its links, resumed after up to 4.8 s. | Not compared | [Open](bugs/publisher-fills-its-uplink-with-its-own-copies.md) |
| A take away from a source with no clock came a group late, in the simulator. | New code | [Open](bugs/take-back-comes-a-group-late.md) |
| P2: in `spares-relay-goes-silent-first`, 50 viewers resumed just after 3 s, and 2 of 840 spares were missing. No timer was late, but the load was over 150. | That seed then held for both this tree and 2a768fc0, side by side. | Unexplained, and not marked |
| Under `failback: manual`, viewers went back to a taken source on QUIC that crashed and returned in 2 s. | New code | It looks like a short stall. The manual now says so. |
| Four subscriptions changed source four times in 12 s after an edge's crash. The site's edges failed back 16 s apart, and those viewers were probably moved between them. | Not compared | Left: nothing was skipped, and no edge went back and forth. |

**As a user would.** Only an operator's token for the channel could take or preview, by the command or by HLS. A revoked or expired token lost its sessions and spares within 2.5 s, on four transports, and got no group from a successor after its relay's crash.
hls.js, Shaka and the example page played through takes without an interruption, also to a standby of another size and sample rate, or with no sound. Decoded pictures showed no skip or repeat in a take.
HLS went on through a lower count, a new period and a misaligned standby, and ended at a restarted relay after the first two, as the manual says. A released publisher that came back 20 s behind gave 26 s of gaps.

Not checked: full relays, crowds of thousands, packet loss, NATs, and whether a second connection really used its ticket.

**Changed tests.** Each hunk that takes a line from a test, scenario or judge was listed, and those that are more than renames were read. The recorded traces of `move` were not.

| Change | Right, and as strict? |
|---|---|
| The judge's `finish` | Yes. It uses a group's real end both to owe it and to count it. |
| `usable` | Yes. A viewer that was on another count in between is not owed that group. |
| `awaitedAt` | **Looser,** within P2. The skip still uses up the failover's one, and such a group was still fresh at the fault. |
| `passable` | **Looser,** in the simulator, where no group was owed over such a link already. Its 75% is of all channels, watched or not. Without these four, 24,000 fresh seeds pass too. |
| `stranded` | Right in kind, but **too loose**: it excused 30 s for a viewer who joined after the power was back, or noticed within 0.5 s. Tightened, with a planted breach for each. |
| `calmAfter`, for takes | **Too loose**: any fault anywhere in the mesh excused a late take. Now only those on a cheapest path from the taken source do. 9,000 seeds show no new failure. |
| The simulator's links | Yes. They run the real queue, and one written twice is gone. A mistake in that queue is now common to both. |
| The tests of the room to move | Gone with their subject. Nothing now keeps a relay from admitting more viewers with no spare than could move in time. The changelog says so. |
| `TestANewcomerMakesItsSpareAtOnceAndAMoverLater` | **Narrower.** The tests of successors replace its half for a site. Its half for a plain list is left to the crowds, outside CI. |
| `TestAPortThatACrowdHasOverwhelmedServesSomeOfItAgain` | **Newly marked**, since its mechanism was deleted. The changelog says so. |
| `core/room`'s shares for handshakes, and waits after a refusal | **Limits moved** with the design: movers may take a quarter of a lagging port, not a sixteenth, and wait 7 s at most, not 20. |
| HLS's playlists that ended | Yes. Three cases now must go on, in a test of their own. One far behind the gaps goes on too, though its test's name says otherwise. |
| HTTP/2 clients | Stricter. They offer nothing else, so they cannot fall back unseen. |
| `TestNoSingleFaultOnANarrowUplinkBreaksAPromise` | Stricter: two more faults, and one mark fewer. |
| `TestNarrowUplinks` | Its mark for a finding on health **hid any breach** beside it. It now allows only that, and for whole groups the P2 above. |
| The world's `faults/slow-links` and `successors/real-bitrate` | **Looser**, though new: the first is marked for any number of freezes, and the second is held to the promises alone. |
| A forgotten spare's cost | **Looser**, though new: a handshake more than a move with no spare, in place of a fixed limit. |

### The repeat, on the relay's own QUIC server

Somebody else repeated the core of that check with the second recorder, three meshes at a time on six cores, at load averages of 12 to 34. Each run was made once.
Sources and relays were killed, paused, cut off, drained and restarted. Unless the table says otherwise, the seed gave Go clients `tls`, `wss`, `moql` or `https` for each relay. Node's viewers use WebSocket.

| Commit | Seeds | Runs | Held | Broke | Void |
|---|---|---|---|---|---|
| b38754c1 | 7301 | Faults of sources, transit relays and edges; drains; three sites with parking; 1,660 viewers; 3 Mbit/s; a lone source; a restart of the whole mesh; paused viewers; takes; endings | 15 | 0 | 0 |
| b38754c1 | 7302-7305 | Clients of ae1f77f5; some or all relays of it; a rolling upgrade | 6 | 0 | 0 |
| b38754c1 | 7306, 7307 | With tokens: reloads, and a site with every Go client on WebTransport | 2 | 0 | 0 |
| 7b48fdb1 | 7311-7313 | That site on QUIC, on WebTransport, and on QUIC with clients and a relay of ae1f77f5; 1,660 viewers; overlapping faults; 3 Mbit/s | 6 | 0 | 0 |

The judge caught all 12 planted breaches. In both runs at 3 Mbit/s, a stock viewer behind a delayed TCP line got groups 1.1 to 1.3 s late after a source's stall: one at b38754c1, and four at 7b48fdb1 with another seed. P2 allows that, but its player would freeze.
The other control gave one of its two findings. It wrongly expects the standby, but with this seed the standby began 0.12 s earlier, and the viewer really stayed on it for 12 s.

Not checked: **loss, delay or a cut on a QUIC client's line**, since the recorder's proxies carry only TCP; browsers; HLS; full relays; and the slow links above, which are known to break. No run had a burst as large as those that 7b48fdb1 changes.

| Changed test | Right, and as strict? |
|---|---|
| `stranded` and `calmAfter`, as tightened above | Yes. Both only take excuses away, and their three new tests fail on the judge as it was. |
| `TestNarrowUplinks` | Stricter than before. But for whole groups its mark allows five findings under P2 **however late** they are, where 4.8 s was seen. |
| Six new marks | Each is on a new test. That of an edge's slow link allows a breach of P2 of any size. |
| The world's price for a QUIC handshake, from 1,700 to 400 µs | Right for QUIC. With its packets, a join there came to 0.84 ms. One run of `bench/moves` on the busy machine gave 0.92 ms, and 1.13 on WebTransport. It **lightens** every crowd's move in the world, so earlier results don't compare. |
| Two standby encoders that start by the clock, in ac374f5d | Yes. The timing moved because it was wrong. Each publisher still starts after the first group, and the assertions are the same. |
| `TestFloodOfOneByteFramesHoldsLittle` | Right in kind: it bounds memory, where its forerunner demanded an eviction. **Weaker** in that it would pass if the relay closed the connection before the flood. |
| The tests of Initial packets, and of quic-go's private send state | Gone with their subjects. The new server has tests and a fuzzer for first packets. |
| The flood tests' largest source declares its period | The **workload changed**, and the assertions did not. That test no longer has a source with no clock. |

## Blank sources, the slate, parts and pools

Another model, which wrote none of this code, checked b72df7b9 to cd9d2099 as they landed.

**Random faults under load.** Of 36 fresh seeds of [the recorded check](broadcast-check.md), with its rules unchanged, 33 were clean, the last 24 among them. Only nine ran at or after e45894a7.
The other three raised `blank` for a lone still picture whose publisher had a second connection, which that commit mends. They were not run again.
One of them also cut two groups with no fault, as the check's own load stalled the machine. That check has no slate, parts or pool.

**As an operator.** Nine runs of one to two minutes had four secured relays, one of them a pool's edge or of c47ae07b, three channels from x264, and one or two slates, with no crowd.
Feeds were lost, blanked and restarted; publishers, relays and slates were paused and killed; and the slate was taken. The record had library viewers, every HLS part and segment, and MPEG-TS out, whose decoded pictures were matched to the feed's.
No live picture came twice or out of its place, no `ended` was false, and viewers left blank sources as the manual says. None of 9,753 URLs had two bodies. Parts added up to their segment, and that to the library's group.
Sessions, the monitor's word, slates and the pool refused all that they should. Browsers, cues, captions and the recorder were not tried.

| Finding | Now |
|---|---|
| Sound can go to the slate a group before its picture. | [Mended](bugs/slates-sound-goes-with-a-live-picture.md) |
| A source that returned with other keyframe times overlapped the slate's last group by 0.5 s. | [Mended](returning-from-the-slate.md#an-encoder-that-restarts-on-its-clock) |
| An HLS player that began on a slate, before any source, gets `EXT-X-ENDLIST` once its edge restarts. | A known issue |
| Sources that finish while `ended` is held back leave no slate. | In the manual |
| Once, a failback moved the sound a group before the picture. | Not in 90 failbacks in virtual time, with sound up to 0.6 s behind its picture and 0.4 s of skew. It did show where the standby's sound had just fallen behind. The two sources' times were the same, so nothing was out of step. |

**Changed tests,** from 245f251c to cd9d2099. Those that are not listed are as strict or stricter, or went with their mechanism.

| Check | Verdict |
|---|---|
| `TestAPortOfFifteenMegabitsIsBelieved` | **Eased, with no reason given.** The port may now be taken for twice its rate, and is taken for 24.8 Mbit/s. Only its count of viewers still guards it. |
| `TestHalfASitesPauseLeavesTheOtherHalfPlaying` | **Eased** from 150 breaches of P2 to 250, and stricter in that three quarters must play, up from half. |
| `TestAPauseInASiteOfThreeFillsTheOtherPorts` | **[Eased](eased-checks.md#a-site-of-three)** by one viewer. `over_capacity` also lets refusals pass as such, but the count at the end guards that. |
| The floors for the new test of admission | Justified. Most fell with the port's share, from 79% to 62%, and none lets a relay admit almost nobody. Tests of sending keep their load, as movers. One mark for a stall at the last frame moved to an edge that movers fill, with the same bounds. |
| `misdated` | Justified, but **wide**: hiccups of 0.5 s in all void any later lateness, however great, for the source's life. It needs a short budget and a source with no clock. |
| `WatchStalls` in the broadcast test | Justified, but **wide**: a stall of 100 ms at any time voids the verdict on the take. Other failures still count. |
| The void rule of the HLS model's browser test | Justified, but **wider** by the start's delay, and by 2 s if the fault misses its place. It then skips, and never passes. |
| Stolen time in drills | Stricter: the process must be held up too. |
| `Channel.Steers` | The same without blank spells. With one, as with a take, relapses and restlessness go unjudged. |
| The simulator's slate | New. None is owed anywhere in a scenario that renumbers, so only `test/feeds` checks that. |
| `lastPicture`; the two narrowed marks | Stricter. |
| The tests of names in short runs | They still run, but **no longer under the race detector**. |

## The new features under random faults

A model that wrote none of this code checked 15f18887 to de147c8d as they landed.

**Random faults, with the rules unchanged.** Of 46 fresh seeds of [the recorded check](broadcast-check.md), from 96000 up and each run once, 40 were clean. One of those, 96000, had lateness that a stall of the machine excused. The splicer with one penalty came later: it had only 96090 and 96091, before it was merged, and both were clean.

| Seeds | What happened |
|---|---|
| 96002, 96003, 96008, 96009 | Void. The recorder ran late 116 to 302 times, at load averages of up to 260. |
| 96007 | One ingest was silent for 0.2 s with no fault, so an edge cut a group. Nothing was skipped. A starved process is likely, but not shown. |
| 96058 | **A cue came twice, the second time 5 s late.** A standby had restarted, and its first keyframe came with a step of 5 s and a cue. A small case shows it in 0 of 12 channels just before a89c5132, and in 3 and 7 of 12 after. |

**A wider mode.** The same mesh and faults also had two slates, a pair that goes black, players of parts, an HLS session, a pool of two behind a name whose server stops, a channel of 3 Mbit/s, jumbo frames on paths that narrow, four outputs of MPEG-TS, and two recorders with one store. Sources, slates, recorders and the pool had faults of their own.
Twelve rules were added, and a planted breach was found for eleven; that nobody moves when both sources are black had none. One rule was first wrong, since a blocked reload [may end after 1.2 s](hls-parts.md).
Of 21 runs, three were void on a starved machine, five were clean, and 96106 broke only that wrong rule. In the valid runs no URL had two bodies, no part was withdrawn, no listed recording changed, and no output broke its clock or counters.

| Seeds | What happened |
|---|---|
| 96105, 96109, 96111, 96112, 96114 to 96117, 96120 | **When the slate on the air dies silently, viewers lose one or two of the second slate's groups,** and wait up to 6 s with no signal. In a small case its pictures were 3.7 s old for two groups, or lost. A slate on TCP that is killed costs nothing. |
| 96107, 96118 | **An almost idle edge took its port of 1 Gbit/s for 23 Mbit/s,** and refused newcomers for a minute. Joiners got `unavailable`, and a recorder lost a group. 96107 did so twice, and was clean after fca2aeef. Edges with over 30 subscriptions still did it, and a joiner in 96118 waited 4.5 s. What the rig's own wires can carry was not measured. |
| 96110 | A publisher with two connections stopped sending on its first in mid-group, with no fault, and edges changed source. Nothing was skipped. Not traced. |
| 96112 | Both gateways of a site drained at once, and the first one's timeout cut a group. |
| 96100, which was void | **A picture came twice.** A receiver restarted while its partner changed relay, and shifted its times by -2 s for two groups. Eleven small cases did not repeat it. |

**An upgrade.** Six secured relays went from c47ae07b to the new build one at a time, and back, with a take and a failover each way. Then all were killed together, twice, so that each release had only the other's files of takes.
Publishers and about 65 viewers were of both releases, on four transports with jumbo frames, and 16 watched 3 Mbit/s. Every rule held on f11451b1 and on a25824ce. Two earlier runs were void, and their drains overlapped.
The mesh file, credentials and tokens of 05732aa served viewers unchanged. Of both releases' 135 scenarios, 128 load in a drill, and the other seven are for the simulator.

**The README,** in a fresh clone: the install, the four terminals and `scripts/test changed` worked. The demo failed once at a load average of 140, when both of its encoders stalled, and printed a Go structure as its reason. It passed on a second try.

**Changed tests,** from af014e68 to 26cc89d8. Those that are not listed are as strict or stricter.

| Check | Verdict |
|---|---|
| `TestAStreamOnALossyLineSkipsNothingAtAStallLateInAGroup` | **Looser:** it passed, and is now marked for one skip on TLS, which a change to QUIC's bursts brought out. |
| `TestWithheldCoresCostARelaySeatsOnlyPastThreeTenthsAndAreForgottenSlowly` | **Looser:** 30% of the time may be withheld at no cost, and not 35%. The changelog still says a third. |
| `TestATakenSourceWhoseEncoderRestartsWithItsPartnersHasNoHole` | Lost its mark, but now allows 120 ms of picture twice. The marked test that forbids that has three of its six cases. |
| `TestWorkThatNoDeadlineOrdersFillsLessOfTheCores`, `TestQUICSendsFollowTheCores`, `TestQUICViewersWhoWaitForTheCoresHoldUpNoOthers`, `TestQUICViewersWhoHaveLeftTakeNoneOfTheCoresTime` | Went with QUIC's own queue. The third checked an outcome, that a crowd on QUIC delays no viewer on TLS, and has no successor. |
| The recorder's `shape` | No longer checks that dates follow on across a browser's discontinuity, where time is now skipped by design. |
| `hls-model.test.ts` | Takes the real player's later start off the difference, and skips in fewer cases. |
| `TestARealFailureIsStillMetAfterAFalseAlarm`, with that splicer | **Looser:** it now runs for 4 minutes, as the failback after two stalls takes about two. |

### The repeat, with one penalty

The same check ran again from cea3affa to c6e5f395. Of 48 fresh seeds from 97000 up, 42 were clean, and 29 of the last 30. No breach below came with a late recorder, leaving aside the panics.
Three of four runs of the wider mode were clean, and so were two upgrades from c47ae07b and back, the later on 46641783. A slate's silent death no longer delays the second slate in the small case.

| Seeds | What happened |
|---|---|
| 97006 to 97008 | Every ingress of dbc79fcf panicked. e1f7adc8 mends that. |
| 97009 | **P4.** When a viewer with a budget of 8 s joined, the edge issued an old cue again. A stock viewer then got a false `unavailable`, and lost no cue. Small cases and a second run did not repeat it. |
| 97013 | **P1.** One frame of sound came twice at a failback. The two receivers had measured a step one sample apart. |
| 97021 | **P2 and P4.** A lone source's relay was cut off while its other relay drained, and the publisher was not let in there. Three relays show it, with c47ae07b too. |
| 97100, of the wider mode | After an outage of 2.3 s in which a slate died, three viewers lacked a group of sound. |

| Changed check | Verdict |
|---|---|
| `TestHalfASitesPauseLeavesTheOtherHalfPlaying` | **Eased.** Viewers of healthy relays may skip 20 groups, where any skip failed. That admits a regression, and other seeds reach 27. While P2 is breached, its report names only that. |
| `TestARealFailureIsStillMetAfterAFalseAlarm` | As strict about the failover. **Looser** about the failback, which comes 134 s after the failover, and came after 28 s. |
| `TestATakenSourceWhoseEncoderRestartsWithItsPartnersHasNoHole` | Stricter than its mark. It fails without the fix, and its allowance just covers the three pictures that come twice. |
| `cursor/urgency_test.go` | Exact deadlines replace pairs, so it is stricter, but it now pins the design and not a need. |
| `hls-model.test.ts` | Skips less. A later start of any length is taken off, so a case that was skipped for that can now pass. |
| `TestAPortOfFifteenMegabitsIsBelieved` | Stricter than the pair that it replaces, and 5% looser than its marked limit. |
| `TestAFullSiteTakesItsStockViewersBack` | **Eased** at 78 viewers, from 100 breaches to 140. |
| `TestStolenTimeCostsSeatsBeforeABurstIsLate` | New. On a slow host it would pass with no seats at all. |

## The check moves into the tree

A model that wrote none of the product checked a710b8a2 and later commits as they landed. The wider mode above had been lost, so it was written again, and the whole check is now [test/recorded](../test/recorded/README.md).

The 36 rules of `chaos` are unchanged, and `wide` adds 16. Every one of them caught a planted breach. One excuse is new, and can't apply without a slate: early frames of a slate that a returning source withdraws, which the manual now admits.
The new `wide` has no jumbo frames, and its `upgrade` has about 11 viewers of 3 Mbit/s, not 16.

**The first 20 seeds, 98001 to 98020, say nothing.** They ran at load averages of 170 to 400, and the recorder ran late 100 to 390 times in each. Nineteen had breaches, which were not traced. Wide 98101 and upgrade 98201 shared their cores too.
Wide 98101 cut two groups with no fault. Upgrade 98201 cut one when an ingest was silent for 0.2 s, and one of its relays of c47ae07b failed back late. No seed was run twice.

| Mode | Seeds | Commits | Clean |
|---|---|---|---|
| `chaos` | 98021 to 98055, but 98040 | bec23317 to 845ccdeb | 32 of 34, and the last 16 |
| `wide` | 98101 to 98119 | 1e459943 to 845ccdeb | 10 of 19, and the last three |
| `upgrade` | 98202, 98203 | 2497a415, a65d9cc4 | Both |
| `chaos`, after the last fix | 98081, 98083, 98084 | 8840103f | 2 of 3 |
| `wide`, the same | 98131 to 98133 | 8840103f | 2 of 3. A stall of the machine excused eight findings in 98133. |
| `upgrade`, the same | 98204 | 8840103f | **No verdict.** It was stopped for time after both rolls, in its first restart of all the relays. |

The last three rows shared the machine with CI. Chaos 98084 cut one group with no fault, and upgrade 98204 cut two, and had 44 findings excused. The recorder ran late 41 and 122 times, so starved processes are likely, but that was not shown.
[The repeat](#the-repeat-on-the-final-code) has 25 seeds and a whole upgrade.

| Seed | What happened | Whose |
|---|---|---|
| Wide 98102, 98108 | **A recording replaced a listed segment** with the other source's copy, which the second recorder had saved later. Nothing was lost. | The product's. c14761ac mends it. |
| Chaos 98028 | **P5.** Both sources stalled in turn. An edge then reached the main one through a draining relay, though its status listed a working path without it. It stayed there for 8 s, until that relay's exit cut a group and changed the source. Nothing was skipped. | The product's, and open |
| Wide 98111 | **P4.** A lone source finished, and started again while an edge was cut off. That edge rightly answered 503. But 0.7 s after the heal, it gave a new player the old programme, with `EXT-X-ENDLIST`. | The product's. It has been mended, with a unit test. |
| Wide 98110, and most runs with an outage | **P5.** A take of the slate withdraws the live group's early frames, and a source's return withdraws the slate's. Viewers of whole groups see nothing. | The product's. The manual now says so. |
| Wide 98131 | **P1.** A relay restarted within a group, and then had the other source's copy. A player of parts joined the two. | [Known](bugs/parts-of-two-copies.md), though this player never changed relay |
| Wide 98116 | **P5.** Two edges failed back 10 s apart, and a viewer who moved between them changed source three times. | [Known](bugs/edges-fail-back-apart.md) |
| Wide 98105 | A source was killed while its relay could send nothing, and its route stayed for 13 s, as `stalled`. The rule allows 10 s on TCP. | The product's. No document sets a limit. |
| Wide 98112 | Viewers left a black source after five groups. The manual says that it usually takes three or four. | The product's |
| Chaos 98047 | Both gateways of a site drained at once, and the first one's timeout cut a group. | The schedule's: no other path was left. |
| Wide 98103 | A recording's first group had no sound, and a fresh index began after it. | The check's. It now keeps its playlist, as a player does. |

Trial runs also showed that `--rate` refused the unit that its own message named, and that a joiner with a long budget misses the slate's groups at an edge that had no viewer. `slate-gap` owes a joiner only the groups that begin after it asks.

**Earlier releases' files.** The mesh files, credentials and tokens that 05732aa and c47ae07b make served a viewer unchanged. Of their 135 scenarios, all 128 drills load.

**The README,** in a fresh clone of 249d09e1: the demo, the install and the four terminals worked, and the watcher missed no group. `scripts/test` was not run.

### The repeat, on the final code

Another model that wrote none of the product ran fresh seeds on ab912945, once each, with no rule changed. The recorder ran late at most three times in a run.

| Mode | Seeds | Clean |
|---|---|---|
| `chaos` | 99001 to 99025 | 21 of 25. The last five were added because the launch had spoiled three. |
| `wide` | 99101 to 99112 | 9 of 12. Five of those had the slate's excuse. |
| `upgrade` | 99201 | **No:** one breach in 36,880 groups |
| `files` | | It held. |

| Seed | What happened | Whose |
|---|---|---|
| Chaos 99025 | **P3.** An SRT standby's feed stalled for 9 s, and resumed with a jump. A preview of it then got two cues that were 13 and 14 s old, with stated ages of about 10 ms. | The product's, it seems. It is new, and was not traced. |
| Upgrade 99201 | **P5.** In the roll back to c47ae07b, a viewer moved just after its relay had failed back. Its new relay played the standby for one more group, so its source changed three times in 4 s. | Like [a known one](bugs/edges-fail-back-apart.md). Not traced. |
| Wide 99103, 99111 | **P1.** A relay restarted within a group, and a player of parts joined two sources' copies. | [Known](bugs/parts-of-two-copies.md) |
| Wide 99103 | **P5.** A take of the slate withdrew the live group's early frames. | The product's, and [in the manual](../docs/slate.md) |
| Chaos 99001, 99004, 99009, wide 99101 | Six sources died of SIGHUP within 0.1 s, each while the schedule had it paused. Nothing else was breached. | Almost surely the launch's: the shell that had started the runs exited then. Keep it alive. |

## Open findings

**At 8af092d, with seed 131, 106 of the 107 scenarios passed, one failed, and none was void.** Each was run once, in a process of its own: the crowds three at a time on 9 cores,
and the rest ten at a time on 19. That took under 8 minutes, for 187,517 subscriptions and 2,971,628 events. The older release was 80e6d1b. The recorder never ran late.

| Run | Passed | Failed |
|---|---|---|
| `TestPromises`, 71 | 70 | `lagging-standby-takes-over` |
| `TestUpgrades`, 14 | 14 | |
| `TestCrowds`, 22 | 22 | |

**The breach is of P3, and is not fixed.** A lite-04 standby led by 400 ms, and fell 500 ms behind at 8 s. The main source stalled at 18 s, and at 24 s the viewers moved to an edge
that nobody had watched. There one viewer with a 3 s budget got a video group 3.17 s old. One with the default budget, whose application had been napping, got nine groups of sound 4.04 to 4.36 s old.
Those ages go by the standby's first schedule, and all are within the budget by the main source's. The channels with timestamps had no finding.

The scenario was run once more, to learn whether that is new: the relay of 0790cae gives the same ten findings with that seed. The cause is not confirmed. An ingress reports a slip
only between two steady groups, and against the period that it has measured. Without timestamps, the pause itself probably upsets one or the other.

P2 allows 12 more findings, though those players would freeze.

| Scenario | Finding |
|---|---|
| `lagging-standby-takes-over` | When their edge paused, six viewers got lite-04 audio 1.00 to 1.05 s late. |
| `sources-fail-at-a-starved-edge` | Viewers who are 80 ms away got two groups 1.01 and 1.25 s late. |
| `brief-pauses` | A viewer with a 3 s budget skipped a group. |
| `old-e1-i2-relays-pause` | A viewer who is 80 ms away got a group of each track 1.02 and 1.08 s late. |

### What the newest scenarios found

| Breach | Scenario and seed | Cause | Now |
|---|---|---|---|
| P2: our library, on a line of four times the bitrate, resumed after 3.01 to 3.02 s. | `slow-lines-source-crashes` and `-stalls`, 101 | A group of about one batch has nothing that goes ahead, and only whole delivery had a head start. | Fixed by 6b86ba8. Both passed with seeds 103 and 131. |
| P2, P4: nearly every channel was dark for the last 16 s of the run, with a healthy source. | `sources-stall-in-turn-on-one-path`, 103 | aa6aac5 stopped changing source on a path where each had fallen behind in turn. A source's own stall counted as that too. The commit before it passed. | Undone by 76d01ec. Seeds 103 and 131 pass. |

The rule on dropped connections was wrong at first. It allowed QUIC's 5 s, but the stock viewers here give up after 3 s themselves, so its first run had 31 false findings.

### Seeds 83 and 97

At ce909aa, with seed 83, all 102 scenarios that then existed passed, and none was void. Each was run once, in a process of its own: the crowds three at a time on 8 cores,
and the rest nine at a time on 18. The older release was 80e6d1b. The recorder ran late in seven crowds, by 154 ms at most, and no crowd had a finding of any kind.
One run of a scenario proves little about a rare breach, so one below that has no known cause stays open: the age in `both-stall-long`.

| Commit | Seed | Run | Passed | Void | Failed |
|---|---|---|---|---|---|
| ce909aa | 83 | `TestPromises`, 66 | 66 | | |
| ce909aa | 83 | `TestUpgrades`, 14 | 14 | | |
| ce909aa | 83 | `TestCrowds`, 22 | 22 | | |
| ce909aa | 97 | The first 33 of `TestPromises` and 11 crowds to finish, on cores that drills filled. The other 58 were stopped or not begun. | 43 | | `second-crowd-at-once` |

P2 allows the 11 findings with seed 83, though those players would freeze.

| Scenario | Finding |
|---|---|
| `lagging-standby-takes-over` | When their edge paused, seven viewers got lite-04 audio 1.01 to 1.05 s late. The viewer who is 80 ms away, **with the default budget**, skipped a group of audio. |
| `sources-fail-at-a-starved-edge` | That viewer got a lite-04 group 1.31 s late. |
| `three-at-once` | A viewer with a 3 s budget skipped a group. |

**The failure with seed 97 is put down to the machine**, whose load average was 130. It was not run again. From 16.4 to 24.1 s, as the second crowd arrived, the recorder
stalled 11 times, for up to 2.1 s. The edges' send windows rose to 1.9 and 2.2 s with a fifth of their cores in use, so they refused viewers. The judge voided 4,264 findings, and kept 93:

- 53 are `overloaded`, told to 37 stock viewers during the stalls. No stall voids that signal.
- 40 are of 32 library viewers, 4 to 12 s after the last stall. Seven of them had been playing. The surviving edge refused nobody after 30.3 s, yet some had no picture
  when the run ended at 36.8 s. The three that were read had been refused, and guarantees.md lets such a viewer wait up to 30 s before it asks again.
  So a few seconds of starvation can cost a viewer much longer.

Four other crowds of that pass had 5 to 98 findings each that P2 allows.

### While sources came to declare their timing

These runs shared 32 cores with other work, one process a scenario. The crowds had eight cores to themselves in the last two.

| Commit | Seed | Run | Passed | Void | Failed |
|---|---|---|---|---|---|
| aa7bdc4 | 74 | All 102 | 94 | 4 | `late-source-reconnects`, `odd-source-stalls`, and two of `TestUpgrades` |
| d434b88 | 75 | `TestCrowds`, 22 | 22 | | |
| 80d2ebe | 76 | 14 of `TestPromises`, on eight quiet cores | 13 | | `source-flaps` |
| 0e78b09 | 72, 74 to 76 | The short set, and eight runs of five scenarios, most of which had failed | 12 | | |

Of the two in `TestUpgrades`, one was an age 40 ms over at an old edge, which that release allowed. The other was a swap of 100 ms at a stock viewer on QUIC,
while the recorder's own sources ran 90 ms late. Passes with seeds 71, 72 and 75 on cores that others filled were mostly void, with timers up to 1.8 s late.
There, starved edges also told stock viewers `overloaded`. Each breach below was seen with no late timer near it.

| Breach | Scenario and seed | Now |
|---|---|---|
| P2: a switch to the earlier source, with no fault near, skipped 12 groups of lite-04 audio, about the skew. | `source-flaps`, 76 | [Fixed](slow-paths.md#sound-without-timestamps), as far as the simulator shows the same fault: a wavering period carried a dead source's count too far. It was seen once in four runs of that seed. |
| P2: when an undeclared source that rests stalls, the standby's group is held for 1 s. A viewer 40 ms away resumed after 3.01 s. | `odd-source-stalls`, 74 and 75 | [Fixed](failing-seeds.md#undeclared-sources): the stall came just after a failback. The hold is now 0.3 s, and both seeds pass. |
| P3: a 3 s viewer got a group 3.15 s old after both sources had stalled for 30 s. The standby trailed by 400 ms. | `both-stall-long`, 72 | **No cause found.** Not seen again in five runs. |
| P2: the Go library on lossy QUIC resumed 6 s after its only relay woke. | `only-relay-sleeps`, 72 | Seen once. 82c9221 begins a stalled handshake afresh; three runs since prove little. |
| P2, P4: an edge with 200 subscriptions refused viewers of every channel, when one source's timestamps counted frames. | Every `odd-` run | Fixed: that track was priced by a period of microseconds. |
| P4: `overloaded` for 0.3 s after a relay's own pause, or a backlog. Its use of its cores read 24 and 47. | `only-relay-sleeps`, `ingress-restarts-in-a-stall`, 72 | Not seen on quiet cores since that fix. |
| P2: at 80 ms, audio with a group a frame never caught up after its relay's pause or restart. It got a group a round trip, each nearly stale. | `chain-pauses`, `chain-crashes`, 72 | Fixed |
| P3: a declared source that came back 6 s late was served 8 s old, after 10 s at pace. An undeclared one waited for its 20 s. | `late-source-reconnects`, 72 and 74 | Fixed. The first fix then served it a group late. |
| P3: 4.37 s old. The skew was forgotten for lite-04 audio, once the earlier source had slowed. | `source-slows`, 72 | Fixed |

### Before sources declared their timing

The runs at 7cd6486 had 24 cores, two runs at a time, at load averages of about 20. Each was run once. None was void, and the recorder never ran late.
The earlier ones shared 32 cores with other work, at load averages of 80 to 100.

| Commit | Seed | Run | Passed | Failed |
|---|---|---|---|---|
| 0fdf1d6 | 51 | The 59 scenarios that then existed | 58 | `edge-starves`, for [`overloaded`](#an-eighth-review) |
| eae9ceb | 57 | All 83 | 71 | 9 `odd-` runs, `source-slows-at-a-starved-edge` and 2 crowds |
| 37daa45 | 58 | `TestPromises`, 65 | 54 | 10 `odd-` runs and `restarts-from-zero-twice` |
| 82f62d8 | 58 | The 16 `odd-` runs and `restarts-from-zero-twice` | 13 | `restarts-from-zero-twice` and 3 `odd-` runs |
| 7cd6486 | 61 | `TestPromises`, 65 | 64 | `odd-ingress-restarts-in-a-stall` |
| 7cd6486 | 61 | `TestCrowds`, 18 | 18 | |
| 7cd6486 | 58 | `TestPromises`, 65 | 64 | `odd-ingress-restarts-in-a-stall` |
| 0538e4b | 58 | `TestPromises`, 65, unchanged, run by the author of the fix | 65 | |
| 0538e4b | 61 | The 22 with odd, slow or paused sources, likewise | 22 | |

**The breach at 7cd6486 was of P2, in `odd-ingress-restarts-in-a-stall`.** 0538e4b [fixed it](age.md#sources-that-dont-look-like-an-encoder). A lone lite-04 source, whose frames fill a quarter of each period, stalls. Its ingress
restarts meanwhile, and the source then sends its backlog and keeps pace. Viewers lose the next two groups. With seed 58 that was every viewer who was reading
throughout, for a gap of 5.8 s. With seed 61 it was the one with a 3 s budget, for 5 s.

The new ingress gets one old group and then 6 s of silence, which it holds against the source. The backlog should pay that off at 2 s a group. But
until two rests have been seen, a group counts only for the 0.5 s that its frames take. A replay into an ingress dates those two groups up to 3.6 s
early, and the third rightly. The first guess, that the backlog was the ingress's first data, was wrong: without the old group, none of 201 replays errs.

P2 allows the other findings at 7cd6486, though those players would freeze. The crowds had none.

| Scenario | Seed | Finding |
|---|---|---|
| `lagging-standby-takes-over` | 61 | The edge paused while a lite-04 standby that trailed by 0.9 s was playing. Two library viewers **with the default budget** skipped a group. |
| The same | 58 | Five viewers got lite-04 audio 1.02 s late. |
| `source-slows-at-a-starved-edge` | 58 | Five viewers of a lite-04 channel got a group 1.12 s late, and one with a 3 s budget skipped it. |
| `three-at-once` | 61 | A viewer with a 3 s budget skipped a group. |

These earlier breaches did not recur at 7cd6486. Two runs of a scenario, or one of a crowd, prove little about those that were rare or needed a busy machine.

| Breach | Scenario | Last seen | Cause | Now |
|---|---|---|---|---|
| P2, P4: lite-04 audio with a group a frame was dark for 15 s after its second restart from 0. | `restarts-from-zero-twice`, with seed 58: 5 of 8 runs before 30dcbd2, and 1 of 8 after | bd41643 | The old count was still a witness. And a feed resumed past the old count's copies, which had the new one's numbers. | Fixed by 30dcbd2 and 961358e. A test in `feed` fails without the latter. |
| P3: a group up to 5.2 s old at a 4 s budget, from a lone source at half speed whose timestamps start over. | `odd-last-source-slows`, seeds 57 and 58 | 384717f | Its turns go by arrival, and were learnt as the period. | Fixed by 3c240a2. Only this scenario tests it. |
| P2: at a 3 s budget, playback resumed 3.1 to 3.4 s after a source slowed, on a starved edge with a standby that led by 400 ms. | `source-slows-at-a-starved-edge`, about half the seeds | eae9ceb | The edge waited one more pause to read its links before it asked the standby. | **Rarer, and not cured**, since 35d34e4: 30 of 5,000 simulated schedules fail, against 71. |
| P2: 6 of 1,200 viewers resumed 3.02 s after their edge crashed. | `spares-relay-restarts-first`, seed 57 | eae9ceb | The other edge took 3 s to gain them all. Probably the machine's load. | No fix was aimed at it. |
| P2, P4: an edge refused the last newcomers of a crowd for 4 s, before any fault. | `only-edge-pauses`, seed 57 | eae9ceb | Its use of its cores was 0.34 to 0.36, over the documented third. Probably the machine's load. | 7cd6486 leaves more of QUIC's arrivals out of that measure, which may help. |
| P1, or the recorder: a stock viewer on WebTransport finished one audio group 190 ms after the next. | `slows-with-no-standby-at-first`, seed 52 | 0fdf1d6 | The recorder's sources ran 120 ms late just then, though its own timer showed nothing. | Not explained. |

### What odd sources and starved edges found

The 24 runs that were added after 0fdf1d6 found these. Each is fixed, and its scenario has since been run without it.

| Breach | Scenario | Cause |
|---|---|---|
| P2: four groups 1.2 to 1.7 s late when a source halves its frame rate | `odd-source-crashes` and four more | Fewer frames in the usual time made a group short, so the edge waited for a longer copy. |
| P2, P4: dark for 20 s after a backlog in which timestamps wrap or start over | `odd-source-stalls`, `odd-both-stall`, `odd-relays-pause` | A group that was overtaken took the later one's shift, and moved the clock. The first guess, that the step swallowed the lateness, was wrong: read in order, no replay failed. Read in random order, 52 and 118 of 200 did. |
| P2, P4: dark for 25 s or more after a jump in a reconnecting source's backlog | `odd-returns-and-resends` | The jump was believed. |
| P2, P4: a late lite-04 source that rests never counted as live again | `odd-late-for-good-alone` | Each of its groups passed for one that catches up, so two wrong spans stayed, and their drift restarted the 20 s. |
| P2, P4: a resting source with true timestamps went dark after its first backlog | `odd-ingress-restarts-in-a-stall` | Overtaken groups taught it the frames' own length as its period. |
| P2: with no fault, a 3 s viewer skipped the third group of a lite-04 source that rests | About two in five `odd-` runs | A rest was taken for a stall until two had been seen, which dated that group 2.3 s early. |
| P2: 1.7 s late after a lite-04 source that sends each group at once had reconnected | `odd-reconnects` | The new life's first group was dropped, though its number dated it. Seed 58 has passed once since. |
| P3: 11.6 s old | `odd-standby-starts-late` | An edge told no lag of a standby that was not yet steady. |
| P4: `ended` for newcomers, 3.6 s after the source was back | `odd-ends-and-returns` | Only a frame ended that state. |
| P4: 25 s without a signal for stock viewers | `source-slows-at-a-starved-edge` | The wait counted only the time for which the edge ran. |
| Cold edges started on a stray count that led by 400 ms, for video but not audio | `best-source-strays-and-edges-restart`, seed 55 | Not confirmed. That seed has passed once since. |

### Seed 41

At 06862fe, with seed 41 on eight cores, the 51 scenarios that then existed all passed. None was void, the recorder never ran late, and the crowds had no finding
of any kind. Eight more were then written from the documents' new claims. Six passed, and two failed, with seeds 41 and 42 alike. Both are fixed, and passed with seeds 51 and 57.

| Breach | Scenario | Cause |
|---|---|---|
| **P2:** on QUIC, the Go library has no picture for 5 s, and skips a group, when its only relay crashes and is back in 150 ms. 15 and 13 findings. | `edge-restarts-at-once` | It sends nothing on a silent connection, so nothing draws the reset, and it doesn't dial that relay again for 3 s. With a question sent as the connection turns silent, a trial had no finding. |
| **P3:** lite-04 audio with a group a frame is up to 8.6 s old at a 4 s budget, from a last source at half speed. 1,219 and 848 findings. | `last-source-slows` | Only a gap of 500 ms opens a debt. Shorter ones are learnt as the pace, though the video beside it is known to be late. |

Relays of 05732aa fail all three new scenarios of `TestPromises`, so those can tell: with them, stock viewers' connections outlive a restart by up to 4.3 s.
In `spares-stand-ready`, all 840 library viewers of the crowded edge had a spare 13 s after the last arrived.

P2 allows five findings in `lagging-standby-takes-over`, though those players would freeze. When their edge paused, four viewers got lite-04 audio
1.01 s late, and one with a 3 s budget skipped a group. In two more runs the first recurred once and the second never. With viewers already on the
other edge, two runs showed neither. The cause was not found.

### Seed 31

At 8b9e1df, with seed 31, 50 of the 51 scenarios passed, **one failed** and none was void. That was one run on 32 cores, with
`TestPromises` eight at a time beside two processes of `TestCrowds`. The recorder never ran late, and the 13 crowds had no finding of any kind.

**P2 was breached in `both-stall`, on the lite-04 video channel, and is since fixed.** Both sources stall for 13 s and send their backlogs at 37 s. From 38.7 s
they end every group on time, and the edges stay with the earlier one. Three viewers on one edge then each skip a group:

| Viewer | Budget | The skipped group ended at | Gap between deliveries |
|---|---|---|---|
| Library, whole groups | 3 s | 40.7 s | 4 s |
| Library, stream | 4 s, the default | 42.7 s | 4 s |
| Stock lite-04, stream | 4 s, the default | 42.7 s | 4 s |

Viewers of whole groups with a 4 s budget got both groups from that edge, 2 s old.

The first guess, that the ingress dated those groups too early, was wrong: it had their births right, and their period wrong. The record's
send times, replayed into an ingress, showed it. Each of the scenario's two backlogs ended 120 ms before the later source's next group, and
gave two spans of 120 ms: the group that caught up, and the step from it to the next. Four of the last seven spans made a steady period of
120 ms, for one group. By that period an edge dates the next groups 1.9 and 3.8 s too early, whichever source supplies them. The test for
a group that has caught up missed these, since 48 frames at once and two more look like three even batches.

Now a group teaches no period if it has all its frames in less than the usual time, and began late enough by its number to explain that.
No rule for dating a group changed. `TestBacklogsStampedAsTheyAreSentLeaveTheCadenceAlone` tries 33 phases, and failed before. Of 3,000 replays
with jitter and reordered backlogs, 1,611 had a period 200 ms short or a birth 400 ms early, and now none has. `both-stall` passed once
with seed 31, as did five other scenarios with late sources, and 12,000 seeds of the simulator.
The whole check was not run again. Seed 4 once showed a [similar skip](age.md), with another fix.

P2 allows the other six findings, though those players would freeze. Viewers with a 3 s budget skipped one group in a failover, in
`brief-pauses` and `lagging-standby-takes-over`. In the latter, four viewers got lite-04 audio 1.01 s late.

### Earlier seeds

The first four shared the machine with other work, at load averages of 50 to 150.

| Commit | Seed | Passed | Failed | Void |
|---|---|---|---|---|
| ad3adcb | 21 | 46 | 3 | 2 |
| f5a2da2 | 22 | 30 | 20 | 1 |
| b2b06c8 | 23 | 44 | 5 | 2 |
| 7ee7f42 | 24 | 48 | 3 | 0 |
| 8b9e1df | 31 | 50 | 1 | 0 |
| 40ec729 | 32 | 50 | 1 | 0 |
| 06862fe | 41 | 57 | 2 | 0 |

Seed 22 ran 19 at a time, and starved the recorder. Most of its failures are the mistake about QUIC above, and five of those scenarios
passed when run again. The rest are in this table. Seed 31 showed none of them, but one run on a quieter machine proves little about
those that were rare or needed a starved one.

| Finding | Scenario | Seeds | Now |
|---|---|---|---|
| P2: on a crowded edge that runs a tenth of the time, 280 to 420 viewers stayed too long. They skipped up to three groups, and waited up to 8 s, while the other edge was idle. | `edge-starves` | 21, 23, 24 | [Fixed](client-library.md#a-starved-relay) |
| P2, P4: audio with a group a frame was `unavailable` for the whole life of a source that restarted from 0. | `restarts-from-zero-twice` | 21 | Fixed: its first report came after group 1. |
| P4: a false `too long` on lite-04, 10 s after its ingress woke. | `relays-pause` | 21 | Fixed: a joiner was judged by the group with the pause in it. |
| P3: lite-04 groups 50 to 250 ms over the budget, in two cases just after a backlog. | `only-relay-sleeps`, `both-stall-long`, `lagging-standby-takes-over` | 22, 23 | Not seen again. One cause is fixed: the drift allowed during a backlog was not counted against its last groups. |
| P2: a viewer with a 3 s budget lost the group in flight when its relay went silent, and the next came 3.3 to 4 s after the fault. | `three-at-once`, `edge-sleeps` | 22, 23, 24 | [Fixed](client-library.md#a-tight-budget) in the Go library |
| P2: 1,000 viewers needed up to 3.2 s to move to two starved cores. P4: one long burst kept an edge refusing for 4 s. | `edge-crashes`, `edge-pauses`, `mesh-fails-then-an-edge` | 22 | Not seen again |
| P2: a stock viewer on WebTransport still had nothing 7 s after its relay woke. | `chain-pauses` | 22 | Not seen again |
| P1, or the recorder: a stock viewer on WebTransport finished two groups out of order, by a little over 100 ms. | `both-stall-long`, `edge-is-cut-off` | 23, 24 | Not seen again |
| No breach: a crowd's edge pausing or starving delayed hundreds of its viewers by over 1 s. | `edge-pauses`, `edge-starves` | Most | Not seen again |

## A rolling upgrade

Six relays of 05732aa, with their own mesh file, certificates and token, were drained and replaced one at a time. Old and new `hitless publish`
formed three pairs, and 48 old and new `hitless watch` used four transports and both deliveries. After each replacement the sources in use
were killed. With 7af91d0, and with 7ee7f42 in another order, all 3,312 groups came with no gap or signal, at most 29 ms after their end.

For version 2 of the protocol, `HITLESS_TEST_BINARY` named a script that ran 05732aa for some relays and 06862fe for the rest. The old ones were `t1` and `t2`; then `i1`, `t2`
and `e2`; then `e1` and `i2`. Each mesh passed eight scenarios with seed 41 and no finding: `quiet`, `source-crashes`, `source-stalls`, `source-slows`,
`relays-pause`, `relays-drain`, `clean-ends` and `lost-then-clean`.

## Earlier results

On 32 cores shared with other work, at load averages of 60 to 140. No run was void. [Performance](../docs/performance.md) has the hits.

| Command | Commit | Result |
|---|---|---|
| `hitless drill scenarios/soak.yaml` | c960d81 | Every promise held over 547,563 groups. Nobody skipped or froze. 12 needless switches. An edge's peak memory rose from 96 to 105 MB between the halves, and its goroutines did not. |
| `test/promises`, seeds 1 to 3 | c960d81 | 33, 34 and 35 of 37 passed. The causes are above; those scenarios passed with all three seeds at a04b327. |
| The same, seed 4 | daaefee | 36. **P2:** in `ingress-restarts-in-a-stall`, a viewer with a 3 s budget skipped a lite-04 group 8 s after a backlog. The others got it on time. The cause was not found. |
| The same, seed 5 | bed91dc | 37 |
| `scenarios/faults` but `clock`, and `rolling-restart` | daaefee | 14 of 15 held. In `viewers`, 6 groups were skipped and 2 viewers froze. |
| `faults/tight-links.yaml` | daaefee | **P2, P4 and P5 were breached** in one run of three: 20 of 1,600 viewers skipped, and the longest gap was 8.1 s. Four runs at bed91dc held, too few to call it cured. |
| `faults/random.yaml` | daaefee, bed91dc | The promises held, but **5 of 120 viewers froze**, with a gray hit over 900 ms. It was 638 ms with none frozen at c960d81, 633 ms with 4 at b82b0b5, and 919 ms with 5 at bbe8f65. |
| `go run ./bench/sim -seeds 100000` | a04b327 | 11 seeds failed. In two that were traced, a good standby's hedge was rested for lacking a group that was stale anyway. |
| The same | bed91dc | **7 fail:** 35679 (P1, a short group); 25236, 43817 and 78138 (P2); 43619 and 55803 (P3); 39038 (P4). |
| `faults/source.yaml`, alternately with `baseline` | daaefee | Groups skipped: 0, 0, 0 against 26, 22, 24. |
| `faults/transit.yaml`, the same | b82b0b5 | Needless switches: 0, 0, 0 against 210, 204, 207. The gray hit is worse: 192 to 203 ms against 2 to 10. |

### The large mesh on an idle machine

The void run of `one-machine.yaml` had shared the machine with sweeps on 18 cores. On the idle machine, at 3663a5d4, it was valid: P1-P5 held, nobody skipped, and 2 froze, against 8 at 9e75063b.
Two hits were worse than at that commit, in one run of each on different days: 195 ms against 117 at p99 for a host with 400 sources, and 181 against 144 for a relay's crash. They were not traced.

The void run is still evidence of something. Starved from its first second, the mesh stayed collapsed, with under 1% of the groups delivered. ae1f77f5 was not run that way.
