# The recorded check of low latency, overload and QUIC

A model that wrote none of the changes after b1cbac16 made this check. It used the [earlier checks'](independent-check.md#successors-takes-and-previews) recorder, which is outside the tree
and shares no judge with the project. Relays, sources and viewers were separate processes on a secured mesh. Every byte that a viewer got was compared with what a source had sent.

The recorder gained a UDP proxy with delay, loss, a queue of 100 ms, one-way cuts and new NAT ports. It also gained low-latency viewers, bridges, released libraries beside new ones,
and newcomers who may be refused. Its judge caught all 14 breaches that were planted in a clean record.

The machine's 32 cores were shared, at load averages of 35 to 115. A run is void if it has a finding about time near which the recorder ran 80 ms late. A void run is no pass.

## What is promised, and how it was checked

| Promise | Made in | Checked with |
|---|---|---|
| P1 to P5 | guarantees | Every run. Sources and relays were killed, paused, stalled, cut, drained and restarted, alone and in random bursts. |
| Early frames are one source's, are withdrawn with notice, are within the budget and never follow their whole group | guarantees, moq-lite | The Go library, the browser library and a stock client, with buffers of 1, 300 and 30,000 ms |
| A bridge is from another source while one works, at any relay, and only for listed tracks and sources | moq-lite, line-up | Bridges that avoid each source, through those faults and takes; 12 requests that must get nothing; a released relay in between |
| The player shows no picture twice or over its budget, tells of outages, returns by itself and names mistakes | player | Chromium, in both modes: 11 faults on new and on released relays, 14 odd settings, frozen pages, 60 remounts and 8 formats |
| QUIC keeps the promises at 80 ms and 1% loss | The targets | Thin channels and 3 Mbit/s, sources and viewers, both libraries |
| Fewer keep-alives lose no connection | moq-lite | Spares idle for 60 s and a channel off for 40 s, with each library on each release |
| A mesh upgrades one relay at a time | changelog | Seven relays of ae1f77f5 and its sources, under 200 old and new viewers |
| A drain skips nothing | guarantees, moves | Edges, transits and ingresses, also two at once |
| A full relay refuses newcomers and serves its own; all return after an overload | capacity, moves | 740 viewers for about 510 seats; two of three full edges paused for 15 s; a crowd of 600 whose successor fails first |
| A revoked or expired token is refused at a successor, pass or no pass | configuration | Parked viewers on four transports |
| Links of 1.3 to 2 times the bitrate lose no more than P2 allows | failover | Faults and takes behind them, and an edge's link that falls to 40% |
| A cold relay serves HLS at once; MP2 is packed audio; a playlist ends at a new codec | hls | Five pairs through a failover, played by ffmpeg. Each index came in 0.4 s, with six segments. |
| `hitless demo` misses no group | README | Two runs, one with its page in Chromium |

Not checked: loss on TCP, and so the abort of a late end; a host that withholds its cores; more than 740 viewers; and Firefox.

## What it found

| Finding | Now |
|---|---|
| With a bridge at an edge, the channel's other viewers never learnt of a drain, a healed link or a new cost. A transit's drain took 8 s, not 0.1 s, and then cut their groups. The bridge renewed the shared plan before the sweep could report it. | Fixed. `TestABridgeKeepsNoBetterPathFromItsChannel` |
| **P1:** the browser library gave early frames of groups that it had already delivered, in 5 of 16 random schedules. | Fixed. Three of those schedules were run again, and held. |
| The player stayed up to 0.9 s over its budget after a source came back later. | Fixed, with a test in virtual time |
| **P2:** [a viewer on QUIC whom its relay can't hear](bugs/unheard-viewer-of-thin-groups-plays-late.md) gets thin groups 3.5 s late. | Open, and as old as b1cbac16 |
| [Viewers of 3 Mbit/s on a lossy line freeze at a move](bugs/full-rate-viewers-freeze-at-a-move-on-a-lossy-line.md). One low-latency viewer broke **P2**. | Open, and the freezes are as old |
| On a line of 300 kbit/s that queues three packets, QUIC lost 27% of its datagrams. Groups of 64 kbit/s came 0.3 to 1.2 s later than on TCP, and one was skipped with no fault. At 600 kbit/s the promises held. | Seen with b1cbac16 too |
| A bridge stayed on the avoided source for 26 s after the other had failed twice. A running bridge also outlives its removal from the line-up. | The [first](bugs/bridge-stays-on-the-source-that-it-should-avoid.md) is fixed, and so is the [second](bugs/bridge-outlives-its-removal.md) |
| Any near relay can make a pass for a watch token that nobody signed. | By design, since a relay can watch everything. Such a session would outlive that relay's removal. |

When two of three full edges paused, the third's 140 viewers lost nothing. Another 39 played on, and the rest played again within 5 s of the wake.

The recorder's own rules were wrong three times. It expected 550 spares sooner than a relay's pace allows. It gave a bridge 20 s to return, though the hold grows after a second failure.
And it called any group near a fault a breach of P2 if that came 1 s late, though playback had resumed. Such a group is now a breach only after a gap of 3 s.
Nobody else has read that change. With it, the planted breaches and both open ones are still caught.

### The repeat

At d13774b5, 22 runs checked 243,294 groups, and none was void. Twenty held. The other two broke that third rule, and held when their records were judged again.
In one, a source died at full edges of 22 Mbit/s; nobody skipped. In the other, a line lost 30% of its packets.
An earlier repeat had four void runs, and no other breach than those above and that rule's.

### The changes after 80fb27ac

A model that wrote none of them first made the judge stricter. Each fault now starts its own 3 s clock, which no later fault resets, and which only a whole group that ended after the fault stops.
P3 and P4 lost their 30 ms of tolerance. The judge caught all 16 planted breaches, among them a resumption after 3.01 s.
It is still looser than P2 after a path heals: it owes only the groups that begin 3 s later.

The new cases ran once or twice each, on commits from e97f232c to 676addbc. The 22 older ones were not repeated with them.

| Case | Result |
|---|---|
| At a full edge of 163 seats, 142 viewers change to a channel of 1.45 times the bitrate | **Broken, with no fault:** 24 breaches of P2 and 17 of P4, and about 60 viewers stayed over 1 s late. 80fb27ac refused 29, and the rest played on. 3dc93282 cut the exchange from 1.5 to 1.1 times. |
| Ten changes a second at that edge, and a source's crash | Held, but 50 viewers skipped a group at the crash. With 80fb27ac, 49 did. |
| Viewers who keep every channel, climb to dearer ones or renew their loans | Held. They take the room for movers, as with 80fb27ac, and under 8% more. |
| Half a second of 50% to 100% loss on QUIC, five times | Nothing skipped. 80fb27ac passes too, so this shows no gain. |
| An edge's port falls to 60% of its viewers' need | Held, with 46 of 200 over 1 s late once; 45 with 80fb27ac. An earlier run on a starved machine was void, and had 12 resumptions just after 3 s. **On 5c0dd50f two viewers resumed late, the first after 3,046 ms**, which breaks P2. |
| An edge runs for 8 ms in each 100 | Void at first, as the machine was starved. Held on 5c0dd50f. |
| Stalled sources and poor lines, with 124 Go viewers | Held. One needless move in each of the two runs whose logs were read. |
| A site with relays and libraries of ae1f77f5 | Held |
| HLS's silent rendition, in AAC and MP2, through a failover | Held. A relay of ae1f77f5 answers the silent AAC playlist's URL with the other language. |
| The player in Chromium, when it can't decode the main sound or the standby lacks it | Held: another language played only on request. |

Three rules were wrong for viewers who change channel, and those records were judged again. One owed groups of a channel that the viewer had left, and one owed them on a loan that had run out.
The third limited each viewer's seats, though a viewer may take any that are free, and now limits the relay's total. The limit on needless moves, which nothing promises, was first 0 with a counter that missed most moves. It is now one viewer in 20.
Nobody else has read these changes.

**The whole check, on a0d9eab6.** 32 of 33 runs held, none was void, and no planted breach was missed. The run with stalled sources broke no promise, but failed on 12 needless moves among 124 viewers, where 6 are allowed.
Earlier builds made one, so the quicker doubt when frames stop is the suspect. It was not traced.

### The changes after c7859fc5

A model that wrote none of them ran the six-relay recorder on 62320af6, with its rules unchanged. Of seeds 3001 to 3016, twelve were clean.
In 3003 and 3008, [a planned move changed the source in mid-group](bugs/planned-move-changes-the-source-in-mid-group.md). In 3006 and 3009, a relay restarted twice within 20 s, and [its playlist's start went back](bugs/playlists-start-goes-back-after-a-short-one.md), since the first restart had left it short. No segment came twice.

It also judged 27 statements of the manual that this recorder had left out, once or twice each. Twenty-three held.

| Statement | What happened |
|---|---|
| If only the path fails, the group goes on from the next frame | [A transit's crash cuts it](bugs/transits-crash-cuts-a-group-that-could-go-on.md). |
| A channel has at most eight sources | Nine were accepted at two relays, since the limit is each relay's. |
| A flapping source shows as `unstable` | The edge that watched it showed `standby`. That did not repeat: after three kills 5 s apart, the edge and the ingress both showed `unstable`. |
| The edge hedges at the first sign of trouble | A stall of 300 ms raised no count of hedges, and cost nothing. Not traced. |

Reading the changes to admission led to two bugs, which then showed on real processes. The room of HLS players is given away [in an outage](bugs/outage-gives-away-the-room-of-hls-players.md), and [as they arrive](bugs/hls-players-and-viewers-who-come-together-overfill-a-relay.md).
The changes to second copies, dating and ports with no `egress` were read, but had no case of their own.

### The TypeScript library, stock clients, captions and tokens

Another model ran that recorder on 039ceee9, with its rules unchanged. Of seeds 4401 to 4406, 4408 and 4409, four were clean. Half of all runs were void, on a starved machine, and were repeated.
In 4401, [captions stayed at a relay that the video had left](bugs/captions-stay-at-a-relay-that-the-video-has-left.md). In 4405, [a publisher that had returned to its relay cut a group](bugs/publisher-that-returns-cuts-a-group-later.md).
In 4403 and 4406, a taken source that had failed several times was not back after 25 s. The manual allowed that wait, and the rule does not. It is [now shorter](bugs/taken-source-waits-minutes-to-return.md).

Seven more runs had the browser library and @moq/net as viewers, in Chromium or Node. The library's picture and sound kept P1 to P4. Node's own delays make its three runs void for timing.

It also judged 46 of the manual's statements that nobody had judged, once or twice each: **42 held, and 4 were broken.** Most were tried only in part.

| Subject | Held | Broken |
|---|---|---|
| Tokens | 12 | |
| The browser library and `hitless watch` | 5 | One by the captions above. [An unread copy is never withdrawn](bugs/unread-copy-is-never-withdrawn.md). A missing token is `unauthorized`, not `unavailable`, if any prefix is `public`. |
| The player | 7 | |
| @moq/net, `<moq-watch>` and the Rust `moq` | 7 | By design, a stock joiner on QUIC waits for the next group if the newest has little of its budget left. |
| Stock sources' timing and captions | 5 | |
| HLS and its cues | 6 | |

P3 had been judged before, and broke in a new way: [a paused stock source's captions pass for fresh](bugs/captions-behind-a-backlog-pass-for-fresh.md).
If @moq/net is forced to moq-lite-04 on WebSocket, it sees neither `unavailable` nor `ended`. It waits on a stream that it does not read, so that fault is its own.

### Twenty seeds on 7eec8a9d

The author of the last changes to HLS ran seeds 5401 to 5420 once each, with the rules unchanged. Thirteen were clean, and no playlist's start went back. The breaches below were not repeated or traced.

| Seed | What happened |
|---|---|
| 5401, 5402 | Void: the recorder ran late 59 and 123 times. Among their many breaches, one listed HLS segment got 404. |
| 5403 | A stock viewer's sound resumed 1.3 s late after a drain and a partition, with one hiccup of 99 ms near it. |
| 5408 | **P1, with no hiccup.** A receiver restarted 2.2 s before its feed jumped 20 s ahead. It logged a shift of -20 s and then one of 20 s, and its sound's numbers were 10 too high. `misaligned` was raised. At the failover, viewers got up to 6 s of sound again. That is [fixed](bugs/step-ahead-in-a-receivers-first-seconds.md). |
| 5409 | Viewers skipped one group, and three groups were cut with no fault. All but one cut were near hiccups of about 0.1 s. |
| 5411 | Viewers resumed up to 0.9 s late in overlapping faults, and an edge still played a standby at the end. No hiccup was near. |
| 5414 | Relays listed a route to an SRT source over 10 s after it went, around a cut of its ingress. No hiccup was near. |

Twenty earlier runs, on two older commits, were made at load averages of up to 190. Four were clean, and sixteen had breaches on a starved machine.

### The last seeds

The rules were unchanged, and each seed ran once, seven or ten side by side. Seeds 5100 to 5113 were clean at 30b9a990. Of 6200 to 6219, 17 were clean at f701e1cc. Of 7300 to 7319, 18 were clean at 9fececfd. One fix came after that, to [a pardon across a step](bugs/restart-after-a-pardoned-delay-is-dark.md).

| Seed | What happened |
|---|---|
| 6210 | A taken source was back 28 s after the last fault, where the rule allows 25. |
| 6213 | Three lone sources had left a draining relay, and their only other one then paused. The first still ran, but refused them, so their channels were dark for 10 s. |
| 6219, 7304 | An HLS player that joined had no playlist or signal for 11.3 and 11.7 s. In the first, the channel had just ended. |
| 7308 | A library viewer got a catalog's older version after the newer. [Two ways to that](bugs/catalog-goes-back-to-an-earlier-revision.md) have since been closed. |

Only 6213 was traced then. The HLS joiner has [since been mended](bugs/hls-joiner-after-the-end-gets-no-picture.md).

## A second reading of the changed tests

This covers b1cbac16 to bfc4c379.

| Change | Verdict |
|---|---|
| The judge's `cutShort` | Looser, and right: a stock viewer is owed nothing once its relay is dead. It excuses only undelivered groups that stayed out of reach until they were stale. It forgives a whole burst, even at its head. |
| The judge follows a link's new cost | As strict. Both other readers of that list of faults filter by kind. |
| `BeyondAnyMesh` | Excuses more, for sound reasons. Only `bench/sim` uses it. Counts compare only if both builds have the same arithmetic. |
| `TestAConnectionIsAbortedIfExpiredBytesAreHeldUp`, `TestAStarvedRelayStillConfirmsAStockViewersGroups`, `TestFloodOfOneByteFramesHoldsLittle` | Stricter than what they replace |
| `TestAGroupsEndOnTCPExpiresWithItsBudget` | 25 ms stricter for stock viewers. 150 ms looser for libraries, which check ages themselves. |
| `room/burst_test.go` | The same assertions. One new test left with the rule that it tested. |
| `TestRecoveryFromOverload` | Its proof of an overload is now the viewers kept out. The limits on recovery stand. |
| `TestARelayWhoseHostSlowsDownHarmsNobody` | Looser. It passed, and then got a mark for up to 40 harms. That hid any breach until it was mended. |
| `TestAnEdgeThatWakesLaterAsksLittleToo` | New and marked. Its pause was then changed from 4.292 s to 3.88 s. The older test keeps its timing, and lost its mark. |
| `desk.test.ts` | Took one still picture for a preview. Mended. |
| `TestNoViewerIsSentToARelayWhoseCoresAreBusy`, `TestViewersParkOnceEachAtTheirRelaysPace` | Looser by one viewer in 50, and by one trip of the line |
| `glance_test.go`, `strain_test.go`, `alarm_test.go`, `TestAMoverKeepsItsPlayersPace` | They follow changed rules. The first two each lost an assertion. |
| The example's tests | As strict about pictures. A stop is now the player's own `waiting`, and no longer the browser's. |

These, from 2a768fc0 to b1cbac16, had had no reader.

| Change | Verdict |
|---|---|
| `move`'s traces | They are the Go tests' output, which the browser library must repeat, so the tests were read and not the traces. One test and one assertion left with the old rule for spares. No limit moved. |
| `driver.test.ts` | Lost only what tested `others=` and `stranded`, which are gone |
| `hls-steering.test.ts` | Stricter: two players, a secured mesh and no freeze. Its skip voids only that new assertion. |
| `cli/root_test.go`, `revoke_test.go`, `core/lineup_test.go` | Stricter |
| `restart_test.go`, core's rig, and the drill's `line.go`, `network.go` and `fleet/relay.go` | The same |
