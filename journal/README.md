# Journal

One entry for each design decision: the problem, the options with their numbers, and what failed. Entries are history, and name packages as they
were laid out then; [docs/](../docs) describes today's product. The patches and folders beside them are the options that lost.

## Routes and links

| Entry | The decision |
|---|---|
| [route-advertisement](route-advertisement.md) | How relays learn every source and a path to it |
| [loop-freedom](loop-freedom.md) | A feed names its whole hop list |
| [damping](damping.md) | What a flapping source may cost the mesh |
| [health](health.md) | An ingress always receives its sources, and spreads a record of each |
| [blank-sources](blank-sources.md) | The publisher judges content by sizes and quantisers, and relays compare the pair |
| [link-transport](link-transport.md) | Links are TCP with BBR |
| [link-governor](link-governor.md) | Only a burst that fills a path may say what its rate is |
| [link-bytes](link-bytes.md), [link-packets](link-packets.md) | How a link spends its bytes and its packets |
| [footprints](footprints.md) | Where a viewer's microseconds go, and its memory fetched in one go |
| [roofline](roofline.md) | The floors of a busy core and of a thin group, what is left above them, and waking fewer cores |
| [own-records](own-records.md) | Sealing a viewer's TLS records in the relay gained a seventh, and was not kept |
| [link-reads](link-reads.md) | An edge reads its busy links every 5 ms, and the roofline of a channel |
| [transport-costs](transport-costs.md) | Frames of HTTP/2 share system calls, and where QUIC and a join spend their CPU |
| [redial](redial.md) | Redials back off, and a healed link still counts within 3 s |
| [cache-memory](cache-memory.md) | Caches fit the process's memory, and the oldest groups go first |
| [engine](engine.md) | What was taken from under the engine's lock |
| [shards](shards.md) | The engine is sharded by channel, and routing has a loop of its own |
| [last-words](last-words.md) | Each source's last word decides whether a channel has ended |

## Time and splicing

| Entry | The decision |
|---|---|
| [copies](copies.md) | Copies are compared by stated times and lengths |
| [languages](languages.md) | A sound track's name belongs to one language and role |
| [where-to-splice](where-to-splice.md) | Only the edge splices, and on what evidence |
| [standby](standby.md) | A standby is watched, not carried |
| [switching](switching.md) | When to change source, and what a second copy may cost |
| [second-copies](second-copies.md) | Sending a second copy only in the room that the first leaves, and the rules that this replaced |
| [narrow-kinds](narrow-kinds.md) | Failures on narrow links by kind: which were mended, and which are arithmetic |
| [narrow-links](narrow-links.md) | One sending queue, what an edge tells a narrow link, one forecast, and the splicer's rules that went |
| [mass-failover](mass-failover.md) | What hundreds of failovers at once put on the links |
| [age](age.md) | How old a group is, without a wall clock |
| [declared-time](declared-time.md) | Sources declare their timing, and guessing is fenced off |
| [slate](slate.md) | A slate is a channel of its own, from which a stage after the splicer fills silences |
| [returning-from-the-slate](returning-from-the-slate.md) | A restarted encoder is put on the slate's next boundary |
| [one-clock](one-clock.md) | Each track has one clock, chosen by what is declared |
| [counts](counts.md) | Whose numbers count when a source restarts them |
| [events-by-content](events-by-content.md) | An event is known by its time and content, and its number may be raised |
| [events-follow-the-lead](events-follow-the-lead.md) | Events and state follow the picture's source |
| [names-of-sound](names-of-sound.md) | What a sound track's name means follows from the sources' records |

## Sending to viewers

| Entry | The decision |
|---|---|
| [transport](transport.md) | One session interface over four transports |
| [notices](notices.md) | What our libraries need beyond moq-lite travels on one reserved track |
| [sending-ahead](sending-ahead.md) | A group's bytes go while it is made, and its end waits for a slot. It replaced [whole-or-stream](whole-or-stream.md). |
| [one-measure](one-measure.md) | Thin groups in two writes, collections, cheaper joins, and the end of withholding groups |
| [lines-or-port](lines-or-port.md) | Telling losses on viewers' lines from those at the port |
| [port-stalls](port-stalls.md) | When a port slows, the brake follows what it carried, and probes and signs of life keep to their shares |
| [recovery](recovery.md) | Why an overloaded site stayed dark, and what each remedy gained |
| [send-order](send-order.md) | A viewer is owed its group by its shortest wait so far |
| [fixed-age](fixed-age.md) | Libraries hand each group over at one age |
| [full-core](full-core.md) | What a full core does when every source dies, and why it is filled to 60% |
| [mixed-lines](mixed-lines.md) | A second copy is paced batch by batch, with its repairs |
| [one-penalty](one-penalty.md), [one-grace](one-grace.md) | One decaying memory of a source's failures, and one of false alarms |
| [splicer-rules](splicer-rules.md) | Which of the splicer's rules can go |
| [one-test](one-test.md) | One demand test admits newcomers, movers and HLS players |
| [hls-seats](hls-seats.md) | A steered HLS player holds a seat, and caches are listed |
| [one-queue](one-queue.md) | Every write to a viewer goes by its deadline, HLS included |
| [burst-order](burst-order.md) | A thin burst goes in the order of its groups' ends, behind stock viewers and movers |
| [latch](latch.md) | The senders' locks never hand over the core |
| [time-at-full-size](time-at-full-size.md) | Where the time goes at full size, beside its limit |
| [errands](errands.md) | Handshakes, refusals and signs of life share a bounded part of a relay; what that gained on real machines, and what it did not |
| [room](room.md) | One measure admits and paces. It replaced [send-slots](send-slots.md), [poor-lines](poor-lines.md) and much of [overload](overload.md). |
| [slow-viewers](slow-viewers.md) | A group's end waits until the viewer has the rest |
| [lossy-lines](lossy-lines.md) | BBR for viewers and sources, on QUIC too |
| [head-start](head-start.md) | After an early fault, a slow line is sent the standby's group before it is whole |
| [fanout](fanout.md), [quic-cost](quic-cost.md) | Viewers a core, round by round |
| [quic-server](quic-server.md) | A QUIC server of our own, with no goroutine for a connection |
| [quic-gate](quic-gate.md) | That server against the RFCs, four other stacks and its fuzzers |
| [quic-speed](quic-speed.md) | That server beside a bare loop, and on lossy and slow lines |
| [edge-benchmarks](edge-benchmarks.md) | The benchmarks carry hundreds of channels over a link; their baseline |
| [wide-cipher](wide-cipher.md) | Ciphers stay the standard library's |
| [channel-cost](channel-cost.md) | That server with few viewers a channel, its longest gap under loss, and the garbage of status reports |
| [roofline-admission](roofline-admission.md) | How many viewers a core can admit, why QUIC breached at 60%, and the floors of a QUIC viewer and a join |
| [quic-order](quic-order.md) | A full core on QUIC: the order of bursts, where the time goes, and jumbo datagrams |
| [quic-packets](quic-packets.md) | The packets of a move, a close and a spare, on QUIC and TLS |
| [waking](waking.md) | A relay that wakes from a pause closes the QUIC sessions of those who have left |
| [settling](settling.md) | A relay states one number of seats, and spares are spread evenly and stay |
| [slow-hosts](slow-hosts.md) | A relay sends nothing to those who are being called away, and calls only when it must |
| [half-alive](half-alive.md) | Neighbours call away the viewers of a relay that has suddenly slowed |
| [leaving](leaving.md) | Drains run between bursts, and a relay on a slow host hands over its excess early |
| [short-of-cpu](short-of-cpu.md) | A relay that loses cores spends the rest on groups; what a thin group costs |
| [low-latency](low-latency.md) | A stated buffer, and the bridge, in the relay |
| [cursor](cursor.md) | What a viewer is sent, as a pure state machine |
| [thin-viewers](thin-viewers.md) | The garbage and packets of a crowd on thin channels, and of its handshakes |
| [junk-tracks](junk-tracks.md) | The most suspect request gives way |
| [hls-viewers](hls-viewers.md) | A model of hls.js and Shaka for drills, and what it found |
| [hls-sessions](hls-sessions.md) | A session that outlasts a short token, and reports of freezes |
| [pools](pools.md) | Edges that join by a pattern, and are routed as if unlisted |
| [hls](hls.md) | Playlists that any relay can answer, and that never go back |
| [keeping-admission](keeping-admission.md) | Admission is tested again after it was given |
| [who-gives-way](who-gives-way.md) | When room is short, the address that holds most gives way |
| [hls-parts](hls-parts.md) | Whole groups are listed as parts, at their own pace |
| [hls-speed](hls-speed.md) | Where the CPU for an HLS player goes, and what HTTP/2 adds |
| [hls-periods](hls-periods.md) | A player's playlist after a change of period |

## Moves between relays

| Entry | The decision |
|---|---|
| [client-library](client-library.md), [browser-library](browser-library.md) | How each library finds another relay |
| [player](player.md) | The web player's clock, sound, ladder and bridge |
| [move-policy](move-policy.md) | One pure policy in two languages, held to the same traces |
| [moves](moves.md) | What a move costs, in round trips and CPU |
| [retry-gate](retry-gate.md) | Every retry of a viewer passes one gate, and a refusal says when to come back |
| [storms](storms.md) | Which packets kept an overloaded site down, and what bounds each kind |
| [successors](successors.md) | Parking every viewer, so that a move needs no handshake |
| [spares](spares.md) | Spare connections, and the density at which they lose |
| [crowded-pause](crowded-pause.md) | Why a crowded relay's pause still freezes some of its viewers |
| [names](names.md) | Each address of a name is a relay, and when a relay with no link is ready |
| [valve](valve.md) | A relay whose writes go unacknowledged limits handshakes, and then groups |
| [site](site.md) | Near relays refer viewers, warn them and even their load |

## Sources and operators

| Entry | The decision |
|---|---|
| [grouping](grouping.md) | Groups are numbered on a grid of the encoder's time |
| [shared-names](shared-names.md) | A name that two senders fight over stays with the one on the air |
| [uplink](uplink.md) | A publisher's second copy takes only the room that the first leaves |
| [ingest-door](ingest-door.md) | Relays judge an encoder before it is let in, and a hang-up is not an end |
| [native-ingest](native-ingest.md) | MPEG-TS becomes tracks without ffmpeg: losses, names, cues and subtitles |
| [recording](recording.md) | A recording is files that never change, whose names are its index |
| [mpegts-out](mpegts-out.md) | MPEG-TS goes out on a clock of its own, at a constant rate |
| [moved-keyframes](moved-keyframes.md) | Where keyframes move, the grid follows and no timestamp does |
| [numbering](numbering.md) | Numbers that never go back, and that a pair agrees on |
| [feed-times](feed-times.md) | A publisher exits when its times go back, and asks the mesh after a wrap |
| [encoder-headers](encoder-headers.md) | The encoder's own header travels whole, with each group |
| [access](access.md) | Who may link, publish and watch, and how that is revoked |
| [revocations](revocations.md) | Revocations are flooded and saved |
| [master-control](master-control.md) | Takes, manual failback and previews |
| [line-up](line-up.md) | The operator states a channel's sources, relays and tracks |
| [configuration](configuration.md) | One mesh file, and how it is reloaded |
| [who-gives-way-in-a-pair](who-gives-way-in-a-pair.md) | The newcomer gives way when a pair's times differ |
| [two-encoders](two-encoders.md) | A change between encoders that share no clock skips, and repeats nothing |
| [following-a-partners-clock](following-a-partners-clock.md) | Of two encoders that drift apart, the one that nobody watches moves |
| [going-home](going-home.md) | Taking a pair's publisher back to its first relay was built, and undone |
| [trial-of-a-source](trial-of-a-source.md) | A source is checked before it has any effect |
| [takes](takes.md) | Only operators write takes, and relays save them |
| [older-builds](older-builds.md) | What was kept for builds before 2bde6d45 |
| [breaks](breaks.md) | One tracker of breaks, and where a cancellation goes |

## Checking

| Entry | The decision |
|---|---|
| [region](region.md) | Every run of one region on real machines, and [its breaches](region-breaches.md) |
| [site-on-real-machines](site-on-real-machines.md) | How long a site of real machines takes to climb out of an overload |
| [load-cost](load-cost.md) | What a viewer costs the load, and why its timers must wait for the network |
| [stalled-load](stalled-load.md) | A stalled load dials only as it has time, and withheld cores count as lateness |
| [test-time](test-time.md) | Tests that compute run first, and timed ones in lanes |
| [drill](drill.md) | Each viewer is judged where it ran, from the schedule alone |
| [ports-and-lines](ports-and-lines.md) | Drills shape real packets, and a late load excuses only what it explains |
| [simulator](simulator.md), [one-judge](one-judge.md) | The core runs in virtual time, on the drills' scenarios and before their judge |
| [world](world.md) | Whole relays run in virtual time, on a runtime that can pause them and repeat a seed |
| [failing-seeds](failing-seeds.md) | What sweeps of declared sources found under that judge |
| [slow-paths](slow-paths.md) | Finding the one good path among slow ones, and what to do when there is none |
| [long-shots](long-shots.md) | Detours that all cross one slow gateway drowned it, so they have a small ration of their own |
| [independent-check](independent-check.md) | A second check that shares nothing, and what it found |
| [recorded-check](recorded-check.md) | That check on low latency, overload and lossy QUIC |
| [broadcast-check](broadcast-check.md) | An outside check of a whole broadcast, with breaks, names and an upgrade |
| [first-runs](first-runs.md) | GStreamer, HE-AAC and the systemd units: what was run, and what was not |
| [browser-tests](browser-tests.md) | What the tests of the stock player measure, and how they share the cores |
| [scale](scale.md) | Every run on many machines, failed and void ones too |
| [full-size](full-size.md) | The full-size drill, rehearsed on one machine |
| [full-ports](full-ports.md) | Real bitrates, full ports and lossy lines together |
| [lost-site](lost-site.md) | Where the time goes when a site is cut off |
| [one-machine](one-machine.md) | The reference mesh on one machine, beside the last release and `baseline`, and what got worse |
| [moq-relay](moq-relay.md) | Failover beside the nearest peer |
| [baseline](baseline.md), [earlier-figures](earlier-figures.md), [third-release-figures](third-release-figures.md), [earlier-sweeps](earlier-sweeps.md), [seen-once](seen-once.md), [cost-of-the-fixes](cost-of-the-fixes.md), [figures-between-releases](figures-between-releases.md), [release-figures](release-figures.md) | The builds that later ones are measured against |
| [measurements](measurements.md) | The builds, methods and runs behind the manual's figures |
| [eased-checks](eased-checks.md) | Which changed tests are as strict as before |
| [cost-of-the-fixes](cost-of-the-fixes.md) | Viewers a core and joins, beside dcde4000 |
| [slots-for-a-peak](slots-for-a-peak.md) | Pacing for a bitrate that may rise |
| [unavoidable-breaches](unavoidable-breaches.md) | Which breaches no mesh could avoid |

## Bugs

One entry for each: who found it, how it showed, its cause, the fix, its test and its cost. The finders are all models.
Those that are still open are in [the full list of known issues](known-issues.md).

- ["Groups skipped" is 0 during an outage, and far too high after it](bugs/skipped-groups-are-miscounted-in-an-outage.md)
- [A CPU limit of one core counts as two](bugs/cpu-limit-of-one-core-counts-as-two.md)
- [A QUIC client's stateless reset is ignored](bugs/quic-clients-reset-is-ignored.md)
- [A QUIC connection moves to a path that cannot carry it](bugs/quic-moves-to-a-path-that-cannot-carry-it.md)
- [A QUIC viewer goes dark beside one download](bugs/quic-viewer-goes-dark-beside-a-download.md)
- [A UDP datagram that comes twice spoils a group](bugs/repeated-datagram-spoils-a-group.md)
- [A UDP sender that returns from a new port loses its first group](bugs/new-udp-port-loses-a-group.md)
- [A `too long` signal has no figures](bugs/too-long-has-no-figures.md)
- [A backlog never drains after an outage of S3](bugs/backlog-never-drains-after-an-outage-of-s3.md)
- [A backlog of single pictures without timestamps is served as fresh](bugs/backlog-of-single-pictures-is-served-as-fresh.md)
- [A backlog of sound passed for live if the video's came first (partly open)](bugs/backlog-of-sound-passes-for-live-after-the-videos.md)
- [A backlog of sound passes for live at an ingress that has not seen its pace](bugs/backlog-of-sound-at-a-new-ingress-passes-for-live.md)
- [A backlog of whole groups without timestamps was dated a group too young](bugs/backlog-of-whole-groups-is-dated-a-group-too-young.md)
- [A backlog on a narrow link costs a fresh group](bugs/backlog-on-a-narrow-link-costs-a-fresh-group.md)
- [A backlog teaches a young track its pace, and the live source then looks slow (partly open)](bugs/backlog-teaches-a-young-track-its-pace.md)
- [A backlog that outlasts the opening 40 ms is dated before its end (partly open)](bugs/opening-backlog-is-dated-before-its-end.md)
- [A backup that is unpacked over a new recording hides it](bugs/backup-hides-a-new-recording.md)
- [A black source got its viewers back each time that its publisher restarted](bugs/black-source-gets-its-viewers-back-at-a-restart.md)
- [A bridge outlives its removal from the line-up](bugs/bridge-outlives-its-removal.md)
- [A bridge stays on the source that it should avoid](bugs/bridge-stays-on-the-source-that-it-should-avoid.md)
- [A browser is told `unavailable` of idle cues, and never hears of an end that it missed](bugs/browser-cannot-subscribe-to-a-track-with-no-timescale.md)
- [A browser loses a group when its wall clock is set forward](bugs/browser-loses-a-group-when-the-clock-is-set.md)
- [A browser's screen is dark after a still picture](bugs/browser-screen-is-dark-after-a-still.md)
- [A browser's track that has not started is called ended](bugs/track-that-has-not-started-is-called-ended.md)
- [A browser's watch stops for good at one group that has no notice](bugs/browser-watch-stops-at-a-group-with-no-notice.md)
- [A cancelled break is played](bugs/cancelled-break-is-played.md)
- [A caption beyond a cut is overtaken by a later one (open in part)](bugs/caption-beyond-a-cut-is-overtaken.md)
- [A caption is lost between a reconnect and a crash](bugs/caption-is-lost-between-a-reconnect-and-a-crash.md)
- [A catalog goes back for a moment when its source changes relay](bugs/catalog-goes-back-when-a-source-changes-relay.md)
- [A catalog goes back to an earlier revision](bugs/catalog-goes-back-to-an-earlier-revision.md)
- [A catalog goes back to an older version for a moment](bugs/catalog-goes-back-for-a-moment.md)
- [A catalog makes a refused newcomer a mover](bugs/a-catalog-makes-a-refused-newcomer-a-mover.md)
- [A change of frame rate misdates groups](bugs/change-of-frame-rate-misdates-groups.md)
- [A changed PMT keeps its version when the output restarts](bugs/new-map-keeps-its-version-after-a-restart.md)
- [A channel is withdrawn just before a standby's group comes](bugs/channel-is-withdrawn-just-before-a-standbys-group.md)
- [A channel never ends after an ingress restarts in a mixed mesh](bugs/no-end-after-a-restart-in-a-mixed-mesh.md)
- [A channel that ends while a transit relay is silent is `unavailable`](bugs/end-beside-a-silent-transit-relay-is-unavailable.md)
- [A clean handover to a standby that started beyond a cut skips groups of an undeclared source (open)](bugs/handover-beyond-a-cut-skips-a-group.md)
- [A client behind a balancer waits out a drain](bugs/client-behind-a-balancer-waits-out-a-drain.md)
- [A client keeps newcomers out by reloading a playlist](bugs/playlist-loop-keeps-newcomers-out.md)
- [A client that acknowledges only some packets grows a relay's memory without end](bugs/lost-packets-are-remembered-for-ever.md)
- [A client that keeps reconnecting for the index keeps HLS players out](bugs/index-requests-keep-players-out.md)
- [A cold edge started a mover on the other encoder](bugs/cold-edge-starts-a-mover-on-the-other-encoder.md)
- [A cold edge starts on a misaligned source (open in part)](bugs/cold-edge-starts-on-a-stray-count.md)
- [A confirmed take is lost when relays and publishers restart](bugs/take-is-lost-at-a-reboot.md)
- [A congested receiver takes its feed for restarted, and doubles every cue](bugs/congested-receiver-passes-for-a-restart.md)
- [A copy that is dropped during `Close` outranks the finish](bugs/copy-dropped-during-close-outranks-the-finish.md)
- [A copy that was lost beyond a cut outranks a later finish](bugs/lost-copy-beyond-a-cut-outranks-a-finish.md)
- [A crash during a cut counts as a finish](bugs/crash-during-a-cut-counts-as-a-finish.md)
- [A crash is called ended once a stand-in has finished](bugs/crash-is-called-ended-after-a-stand-in-finishes.md)
- [A crash passes for a clean exit, and viewers are told `ended`](bugs/crash-passes-for-a-clean-exit.md)
- [A crash within 40 s of a namesake's clean exit is called `ended`](bugs/crash-after-a-namesakes-exit-is-called-ended.md)
- [A crashed source that was restarted under a new name stays lost](bugs/restarted-source-stays-lost.md)
- [A crowd of older libraries resumes late where relays have no public address](bugs/older-libraries-get-no-room-to-move.md)
- [A crowd takes up to 29 s to find a relay that has returned](bugs/crowd-is-slow-to-find-a-relay-that-returns.md)
- [A crowd that fits is refused while spares are being made](bugs/a-crowd-that-fits-is-refused-while-spares-are-made.md)
- [A crowd that is being refused makes a core admit a third too many](bugs/a-refused-crowd-overfills-a-core.md)
- [A crowd that waits for a programme takes all the room that is kept for a neighbour](bugs/a-waiting-crowd-takes-the-whole-reserve.md)
- [A crowded relay's pause or crash breaks the 3 s, at a fifth of its cores](bugs/crowded-relays-pause-breaks-the-three-seconds.md)
- [A cue at a step back came twice](bugs/cue-at-a-step-back-comes-twice.md)
- [A cue came after a gap as if it were fresh](bugs/cue-after-a-gap-comes-as-fresh.md)
- [A cue came again after the end](bugs/forgotten-cue-comes-again.md)
- [A cue comes twice while a pair has two shifts](bugs/cue-comes-twice-while-shifts-differ.md)
- [A cue is misplaced by a step while the picture is out](bugs/cue-misses-a-step-while-the-picture-is-out.md)
- [A cue loses its pre-roll (open)](bugs/cue-loses-its-pre-roll.md)
- [A cue replaces or cancels another that only looks like it](bugs/one-cue-replaces-another.md)
- [A cue that opens a step in the timestamps lands on another picture](bugs/cue-at-a-step-lands-on-another-picture.md)
- [A cut ends one of two encoders that share a name](bugs/cut-ends-one-of-two-encoders-with-one-name.md)
- [A cut that frames still cross is noticed only when the link closes](bugs/one-way-cut-is-noticed-late.md)
- [A dark library waits at three relays](bugs/a-dark-library-waits-at-three-relays.md)
- [A day's cues stall the recorder](bugs/a-days-cues-stall-the-recorder.md)
- [A dead channel's viewers fill every relay that they ask](bugs/a-dead-channel-fills-every-relay.md)
- [A dip of a wide link slows a later failover](bugs/dip-of-a-wide-link-slows-a-later-failover.md)
- [A discontinuity flag hides a loss that RTP has reported](bugs/discontinuity-flag-hides-a-reported-loss.md)
- [A drain of many sources takes twice as long](bugs/a-drain-of-many-sources-takes-twice-as-long.md)
- [A drained viewer asks only its full successor](bugs/a-drained-viewer-asks-only-its-full-successor.md)
- [A drained viewer asks only its full successor](bugs/a-drained-viewer-knows-only-its-full-successor.md)
- [A draining relay ignores a revocation](bugs/draining-relay-ignores-a-revocation.md)
- [A draining relay refuses a source that has nowhere else](bugs/draining-relay-refuses-a-source-with-nowhere-else.md)
- [A drill blames a breach on a fault of long ago, and accepts a false `renumbered`](bugs/drill-blames-an-old-fault.md)
- [A drill blames the mesh when a source with its own process runs late](bugs/drill-blames-the-mesh-for-its-late-source.md)
- [A drill hangs on a scenario from a pipe](bugs/drill-hangs-on-a-piped-scenario.md)
- [A drill overwrites the operator's `mesh.yaml`](bugs/drill-overwrites-the-mesh-file.md)
- [A drill passes a fault of a relay that had not started](bugs/drill-passes-a-fault-of-a-relay-that-started-late.md)
- [A drill passes though a relay crashed as it drained, or hung](bugs/drill-passes-a-relay-that-crashed-or-hung.md)
- [A drill passes with no viewers, no fault, or missing records of relays](bugs/drill-passes-without-running-its-scenario.md)
- [A drill's judge allows for a slower port than the relays were given](bugs/judge-allows-for-a-slower-port.md)
- [A drill's relays read the operator's `HITLESS_CONFIG`](bugs/drill-inherits-the-operators-settings.md)
- [A failback on a lossy link cuts a group](bugs/failback-on-a-lossy-link-cuts-a-group.md)
- [A failback that the picture called off stopped the sound](bugs/failback-that-the-picture-calls-off-stops-the-sound.md)
- [A failback to a source that trails cuts its first group, again and again](bugs/failback-to-a-trailing-source-cuts-its-first-group.md)
- [A failover on a narrow link can resume late (open)](bugs/failover-on-a-narrow-link-resumes-late.md)
- [A failover outlives manual failback](bugs/failover-outlives-manual-failback.md)
- [A failover prefers a source that is seconds late to a healthy one](bugs/failover-prefers-a-late-source.md)
- [A failover to an unlocked encoder that had fallen behind repeated pictures](bugs/failover-to-a-late-unlocked-encoder-repeats.md)
- [A failover withdraws the copy that would be in time](bugs/failover-withdraws-the-copy-that-is-in-time.md)
- [A fault in the first rendition takes the others off the air](bugs/first-rendition-takes-the-others-off-the-air.md)
- [A feed that is away for 10 s ends the publisher](bugs/feed-outage-ends-the-publisher.md)
- [A feed that loops is taken for duplicates, and the channel goes dark](bugs/looping-feed-is-taken-for-repeats.md)
- [A few viewers on slow lines shut a nearly empty relay to everybody](bugs/slow-lines-are-taken-for-a-full-port.md)
- [A finish during a cut counts as a loss](bugs/finish-during-a-cut-counts-as-a-loss.md)
- [A first group of few frames without timestamps is served too old](bugs/first-group-of-few-unstamped-frames-is-too-old.md)
- [A flapping source without a fixed name is never damped](bugs/flapping-source-without-a-name-is-never-damped.md)
- [A flood closes a cache's connection](bugs/a-flood-closes-a-caches-connection.md)
- [A flood of newcomers harms the viewers of a weak relay](bugs/a-flood-of-newcomers-harms-a-weak-relay.md)
- [A folder that is closed for a moment hides all later recording](bugs/closed-folder-hides-later-recording.md)
- [A forgetful NAT loses the spare connection (partly open)](bugs/a-forgetful-nat-loses-the-spare.md)
- [A frame that never comes keeps the standby out for good](bugs/frame-that-never-comes-keeps-the-standby-out.md)
- [A fresh cue is not sent with its pictures](bugs/fresh-cue-is-not-sent-with-its-pictures.md)
- [A full core that slows makes its viewers skip, and refuses movers](bugs/full-core-that-slows-breaks-the-promises.md)
- [A full edge is late with its second copies](bugs/a-full-edge-is-late-with-its-second-copies.md)
- [A full gateway refuses stock viewers while its site has room](bugs/full-gateway-refuses-stock-viewers.md)
- [A gap in the standby's input at a step repeats the main source's sound](bugs/standbys-gap-repeats-the-main-sound.md)
- [A gap of 30 ms in the sound overrides a take](bugs/gap-in-the-sound-overrides-a-take.md)
- [A group in doubt is served, though the partner has it whole](bugs/group-in-doubt-is-served-though-the-partner-has-it.md)
- [A group is delivered as whole with frames missing and others doubled](bugs/group-with-frames-missing-and-doubled.md)
- [A group is skipped on a link that was narrow a while ago](bugs/recovered-link-is-denied-a-hedge.md)
- [A group that is known to be short is delivered as whole](bugs/short-group-is-delivered-as-whole.md)
- [A group that the main source's feed damaged is delivered, though the standby has it whole](bugs/lost-datagram-spoils-a-group.md)
- [A group that was cut holds up the next for 1 s](bugs/cut-group-holds-up-the-next.md)
- [A group that was lost while it waited keeps a track from ending](bugs/group-that-was-lost-keeps-a-track-from-ending.md)
- [A group whose pictures the feed lost is published as whole](bugs/group-that-lost-pictures-is-published-as-whole.md)
- [A half-upgraded mesh fails back under manual failback](bugs/half-upgraded-mesh-fails-back-under-manual.md)
- [A handshake that has queued is thrown away as it ends](bugs/a-queued-handshake-is-thrown-away-as-it-ends.md)
- [A health record that was held up made the slate late for minutes](bugs/held-up-health-record-makes-the-slate-late.md)
- [A healthy RTMP pair raised `misaligned`](bugs/healthy-rtmp-pair-raises-misaligned.md)
- [A healthy channel is `off_air` for six minutes after a track is removed](bugs/removed-track-raises-off-air.md)
- [A healthy ring raises `shared_path`](bugs/healthy-ring-raises-shared-path.md)
- [A hello in two packets is not asked to prove its address](bugs/hello-in-pieces-passes-the-retry.md)
- [A joiner at an isolated ingress starts late](bugs/joiner-at-an-isolated-ingress-starts-late.md)
- [A joiner behind a narrow link starts late, beside a source with another count](bugs/joiner-behind-a-narrow-link-starts-late-beside-another-count.md)
- [A joiner changes path behind a narrow link, and skips a group](bugs/joiner-changes-path-behind-a-narrow-link.md)
- [A joiner gets a stale group just after the main source has withdrawn its track](bugs/joiner-gets-a-stale-group-after-a-track-is-withdrawn.md)
- [A joiner got an older cue after a newer one](bugs/joiner-gets-an-older-cue-after-a-newer.md)
- [A joiner leaves a source that is on time, in its first second](bugs/joiner-leaves-a-source-that-is-on-time.md)
- [A joiner loses a whole first group when the standby's report is slow](bugs/joiner-loses-a-whole-first-group-to-a-slow-report.md)
- [A joiner makes another edge's viewers skip behind a narrow link](bugs/joiner-makes-another-edge-skip-on-a-narrow-link.md)
- [A joiner starts on a short group that the standby has whole](bugs/joiner-starts-on-a-short-group.md)
- [A joiner stays on a source that was too late from the start, beside a punctual one](bugs/joiner-stays-on-a-source-that-was-always-too-late.md)
- [A joiner takes the wrong count, and an old report renumbers a track](bugs/joiner-takes-the-wrong-count.md)
- [A joiner waits for a count that sends no frame](bugs/joiner-waits-for-a-count-that-sends-no-frame.md)
- [A joiner waits on a count that is too late for its budget, beside a punctual new one](bugs/joiner-waits-on-a-count-that-is-too-late.md)
- [A joiner waits over 3 s beside a restarted source without timestamps](bugs/joiner-waits-for-a-restarted-source-without-timestamps.md)
- [A joiner with a budget of 3 s lets a whole, fresh group go stale](bugs/joiner-lets-a-fresh-group-go-stale.md)
- [A joiner with a long budget is now and then told that groups are too long for 4 s](bugs/long-budget-is-told-that-groups-are-too-long.md)
- [A joiner's edge flips between a stalled count and a new one](bugs/joiners-edge-flips-between-two-counts.md)
- [A joiner's first group is passed over, or kept too long](bugs/first-group-is-passed-over-or-kept-too-long.md)
- [A joiner's second track skipped a group on a narrow link](bugs/joiners-second-track-skips-on-a-narrow-link.md)
- [A jump in a pause is dark for 22 s more, if MP4 comes a group at a time](bugs/jump-in-a-pause-behind-whole-fragments-is-dark.md)
- [A keyframe that is 15 ms early costs groups](bugs/early-keyframes-cost-groups.md)
- [A keyframe that restarts the interval costs pictures and sound](bugs/keyframe-forced-late-costs-a-group-of-sound.md)
- [A ladder at 29.97 fps ends when its first rendition stops](bugs/ladder-at-29.97-ends-when-its-first-rendition-stops.md)
- [A lag outlasts a source that has caught up, and the channel is dark for 17 s](bugs/lag-outlasts-a-source-that-has-caught-up.md)
- [A lag that no frame shows, and a pause that looks like one (open)](bugs/lag-that-no-frame-shows.md)
- [A language that comes in bursts takes the whole channel off the air](bugs/sound-in-bursts-ends-the-publisher.md)
- [A late group could be 0.5 s over the budget if no running relay had heard of the earlier source](bugs/late-group-of-a-source-whose-partner-no-relay-knew.md)
- [A late group puts MPEG-TS out out of step](bugs/late-sound-puts-the-output-out-of-step.md)
- [A late heir moves the live edge](bugs/late-heir-moves-the-live-edge.md)
- [A late or slow source without timestamps is served over the budget](bugs/late-source-without-timestamps-is-served-over-the-budget.md)
- [A late source and one behind an overfull link change places once a minute](bugs/late-source-and-narrow-link-change-places.md)
- [A late source of batches is dated ahead of a punctual one](bugs/late-source-of-batches-is-dated-ahead.md)
- [A late source of single frames passes for one that has rested](bugs/late-single-frames-pass-for-a-rest.md)
- [A late source of whole groups without timestamps passed for punctual (partly open)](bugs/whole-groups-without-timestamps-teach-no-pace.md)
- [A late source or a slow path is not left in time](bugs/late-source-is-not-left-in-time.md)
- [A late source that raises its frame rate looks younger](bugs/late-source-that-raises-its-frame-rate-looks-younger.md)
- [A late source whose groups get shorter looks younger than it is](bugs/late-source-whose-groups-get-shorter-looks-younger.md)
- [A late source's dates crept younger](bugs/late-sources-dates-creep-younger.md)
- [A late standby costs viewers every group that a scene cut shortens](bugs/late-standby-costs-groups-that-a-scene-cut-shortens.md)
- [A late standby took its jitter for drift](bugs/late-standby-takes-jitter-for-drift.md)
- [A line that once seemed too slow is never tried again](bugs/line-that-seemed-too-slow-is-never-tried-again.md)
- [A late standby ends a viewer with a tight budget for good, as `too long`](bugs/late-standby-gives-a-false-too-long.md)
- [A leap in the timestamps takes a healthy channel off the air for 24 s](bugs/leap-in-the-timestamps-darkens-a-channel.md)
- [A legal duplicate packet costs a group](bugs/legal-duplicate-packet-costs-a-group.md)
- [A library hands over a group just past its budget](bugs/group-handed-over-just-past-its-budget.md)
- [A line that is just too slow, or too long for its budget, brings nothing](bugs/line-that-is-just-too-slow-brings-nothing.md)
- [A line-up that lists `he-aac` refuses HE-AAC in ADTS](bugs/he-aac-in-adts-is-refused-by-the-line-up.md)
- [A link of nine tenths carries too few groups of small frames](bugs/link-of-nine-tenths-carries-too-few-small-groups.md)
- [A link that comes straight back counts as silent for 5 s](bugs/returning-link-counts-as-silent.md)
- [A link that is too narrow for the channel changes source, or wastes room (open in part)](bugs/overfull-link-changes-source-or-wastes-room.md)
- [A link that was once narrow counts as narrow for good](bugs/link-that-was-once-narrow-counts-as-narrow-for-good.md)
- [A link that was slow loses a cue, and brings its pictures](bugs/slow-link-loses-a-fresh-cue.md)
- [A link with room to spare goes dark, and stays so](bugs/link-with-room-to-spare-goes-dark.md)
- [A link's padding jams a small port](bugs/a-links-padding-jams-a-small-port.md)
- [A listed cache's dial is reset after a pause](bugs/a-listed-caches-dial-is-reset-after-a-pause.md)
- [A lite-04 source stays dark after its uplink stalls within a frame](bugs/stall-within-a-frame-darkens-a-source-without-timestamps.md)
- [A lite-04 source that stalls for 10 s as it connects is never announced](bugs/source-that-stalls-as-it-connects-is-never-announced.md)
- [A live group is dated too old after a stall and a reconnect (partly open)](bugs/true-timestamps-are-dated-too-old-after-a-reconnect.md)
- [A lone publisher that starts just before a wrap waits for it](bugs/lone-publisher-waits-for-the-wrap.md)
- [A lone source leaves its viewers for a side of a cut that has none](bugs/lone-source-leaves-its-viewers-for-a-side-with-none.md)
- [A lone source stays on an ingress whose link has slowed](bugs/source-stays-behind-a-slow-link.md)
- [A lone source that returns late loses groups 20 s afterwards](bugs/lone-source-that-returns-late-loses-groups.md)
- [A lone source with short groups loses several when its site is cut off](bugs/slow-move-loses-short-groups.md)
- [A lone source's opening backlog was served as live](bugs/opening-backlog-is-served-as-live.md)
- [A lone source's short group passed for whole if its frames came unevenly](bugs/uneven-frames-let-a-short-group-pass.md)
- [A long group of state never crosses a full link](bugs/long-state-never-crosses-a-full-link.md)
- [A long path that opens is asked twice, and signalled as unavailable](bugs/long-path-is-asked-twice.md)
- [A loss in a still picture passes for a repeat](bugs/loss-in-a-still-picture-passes-for-a-repeat.md)
- [A loss that hides a step leaves a pair with two shifts](bugs/loss-that-hides-a-step-parts-a-pair.md)
- [A lost programme table hides a damaged picture](bugs/lost-table-hides-a-damaged-picture.md)
- [A lost source that is no longer in the line-up keeps its channel from ending](bugs/source-that-left-the-line-up-keeps-a-channel-from-ending.md)
- [A low-latency player does not wait for a source that lags](bugs/low-latency-player-does-not-wait-for-a-late-source.md)
- [A manual failover can't be ended between programmes](bugs/failover-cannot-be-ended-between-programmes.md)
- [A mesh that was short of CPU stayed collapsed (not reproduced)](bugs/a-starved-mesh-stays-collapsed.md)
- [A misaligned standby's cue stops all later ones](bugs/misaligned-standby-stops-all-cues.md)
- [A missing rendition lists gaps if the nearest in size has another codec](bugs/missing-rendition-lists-gaps-beside-another-codec.md)
- [A moment's packet loss leaves a stock viewer dark for good](bugs/brief-loss-darkens-a-stock-viewer-for-good.md)
- [A moved source's first date becomes a lag](bugs/rough-first-date-becomes-a-lag.md)
- [A mover loses a group that the standby has](bugs/mover-loses-a-group-that-the-standby-has.md)
- [A mover on QUIC stays slow after a jam](bugs/a-quic-mover-stays-slow-after-a-jam.md)
- [A narrow link loses groups after an outage, a new path or a lag](bugs/narrow-link-loses-groups-after-it-recovers.md)
- [A new PID at a break cost the next group too](bugs/new-pid-at-a-break-costs-the-next-group.md)
- [A new count behind a long link changes source twice too often](bugs/new-count-behind-a-long-link-changes-source-twice.md)
- [A new count that answers first after an outage renumbers the track](bugs/new-count-that-answers-first-renumbers-the-track.md)
- [A new token key revokes every token after an incomplete restore](bugs/new-token-key-revokes-every-token.md)
- [A new token key voids every token that has no `kid`](bugs/new-token-key-voids-tokens-without-a-key-id.md)
- [A new token restarts the player](bugs/new-token-restarts-the-player.md)
- [A new track's first groups are never sent, and `Close` returns nil](bugs/first-groups-of-a-new-track-are-never-sent.md)
- [A packet is made of the datagrams around a lost one](bugs/packet-is-made-of-two-datagrams.md)
- [A pair flaps behind an overfull link](bugs/pair-flaps-behind-an-overfull-link.md)
- [A pair is dark after its feed loses a little and is then late](bugs/pair-is-dark-after-a-shared-loss-and-delay.md)
- [A pair loses or repeats a cue that its sources saw differently](bugs/pair-loses-or-repeats-a-cue.md)
- [A pair of relays refuses an audience that it once carried](bugs/a-pair-refuses-an-audience-that-it-once-carried.md)
- [A pair of single frames goes dark after a rest](bugs/pair-of-single-frames-goes-dark-after-a-rest.md)
- [A pair that starts together gives `audio` two languages](bugs/pair-that-starts-together-splits-the-names.md)
- [A parameter set that ends early darkens the channel](bugs/cut-off-parameter-set-darkens-the-channel.md)
- [A part outlasts `PART-TARGET` when a picture is held](bugs/part-outlasts-its-target.md)
- [A partner's slate keeps the programme out of a recording](bugs/partners-slate-keeps-the-programme-out-of-a-recording.md)
- [A passing rise in the round trip brings a false `too long`](bugs/long-round-trip-brings-a-false-too-long.md)
- [A path that recovers unseen waits out its backoff](bugs/path-that-recovers-unseen-waits-out-its-backoff.md)
- [A pause during an outage keeps a viewer connected to every relay](bugs/pause-in-an-outage-keeps-a-viewer-at-every-relay.md)
- [A paused site's links return behind its crowd](bugs/a-paused-sites-links-return-behind-its-crowd.md)
- [A paused stock source's captions pass for fresh](bugs/captions-behind-a-backlog-pass-for-fresh.md)
- [A paused viewer's state track never ends](bugs/paused-viewers-state-track-never-ends.md)
- [A period that is stated too long darkens a channel that has begun to play](bugs/period-stated-too-long-darkens-a-playing-channel.md)
- [A picture that is lost at a step moves the healthy source](bugs/loss-at-a-step-moves-the-healthy-source.md)
- [A picture that is out across two restarts returns late, and out of step for good](bugs/picture-that-misses-a-restart-returns-late.md)
- [A picture that returns seconds after its sound loses lip sync for good](bugs/picture-that-returns-late-loses-lip-sync.md)
- [A picture with 16 flagged or scrambled packets passes for whole](bugs/unreadable-packets-pass-for-whole.md)
- [A planned move changes the source in mid-group](bugs/planned-move-changes-the-source-in-mid-group.md)
- [A player says `unavailable` when its tab wakes, and gives no plain reason](bugs/woken-player-says-unavailable.md)
- [A player starts with another language](bugs/default-sound-is-another-language.md)
- [A player's freeze is not counted after an outage](bugs/freeze-after-an-outage-is-not-counted.md)
- [A player's tracks stay at two relays after an outage](bugs/players-tracks-stay-at-two-relays.md)
- [A player's further connection is refused at its hello](bugs/players-further-connection-is-refused.md)
- [A playlist depends on whether anybody asked for it (open)](bugs/playlist-depends-on-who-asked.md)
- [A pool's edge can write a take, or fail a source, for the whole mesh](bugs/pools-edge-moves-the-whole-mesh.md)
- [A programme that ends early never ends in a browser](bugs/programme-that-ends-early-never-ends.md)
- [A publisher exited if it started while its encoder was skipping pictures](bugs/publisher-exits-if-it-starts-while-its-encoder-skips.md)
- [A publisher exited if its pictures stopped in its first group](bugs/publisher-exits-if-its-pictures-stop-in-its-first-group.md)
- [A receiver that started at a splice kept its sound out of step](bugs/receiver-that-starts-at-a-splice-has-its-sound-out-of-step.md)
- [A receiver that started on a late word shifted its feed by a group](bugs/late-word-shifts-a-receiver-that-starts.md)
- [A receiver's gap at a step repeated pictures, where groups have several keyframes](bugs/gap-at-a-step-repeats-pictures.md)
- [A receiver's own overflow could go unnoticed](bugs/receivers-own-overflow-can-go-unnoticed.md)
- [A recorder denies a channel that it has saved](bugs/recorder-denies-a-channel-that-it-has-saved.md)
- [A recorder learns no revocation beside a public certificate, or once its relay is removed](bugs/a-recorder-learns-no-revocation.md)
- [A recorder misses a revocation, or obeys half a mesh file](bugs/recorder-misses-a-revocation.md)
- [A recorder saves no sound after a change of language](bugs/recorder-saves-no-sound-after-a-change-of-language.md)
- [A recorder with a fast clock removes listed groups](bugs/recorder-with-a-fast-clock-removes-listed-groups.md)
- [A recorder writes under an absent volume](bugs/recorder-writes-under-an-absent-volume.md)
- [A recording lists a break twice after a stall](bugs/recording-lists-a-break-twice.md)
- [A recording lists gaps just as its backlog drains](bugs/gaps-as-a-backlog-drains.md)
- [A recording's gap is filled after it was listed](bugs/recordings-gap-is-filled.md)
- [A recording's playlist goes back while no relay can be reached](bugs/recordings-playlist-goes-back-without-a-relay.md)
- [A recording's sound turns into another language](bugs/recorded-sound-turns-into-another-language.md)
- [A recording's target duration rises](bugs/recordings-target-duration-rises.md)
- [A region with HLS players collapses](bugs/a-region-with-hls-players-collapses.md)
- [A relay that restarts into an overload lists a gap for a segment that it had listed (open)](bugs/restarted-relay-lists-a-gap-for-a-segment.md)
- [A relay that was paused blames its peer](bugs/paused-relay-blames-its-peer.md)
- [A request for lost sound spoils every player's parts](bugs/request-for-lost-sound-spoils-the-parts.md)
- [A restart costs a lone recorder groups that its relay still has](bugs/restart-costs-a-lone-recorder-groups.md)
- [A restart of MPEG-TS out is not marked](bugs/restart-of-the-output-is-not-marked.md)
- [A restart of every relay undoes a manual failover](bugs/staggered-restart-undoes-a-manual-failover.md)
- [A retired channel stays off the air for an hour](bugs/retired-channel-stays-off-air.md)
- [A revocation ends with the relay that listed it, or at a restart](bugs/revocation-ends-with-the-relay-that-listed-it.md)
- [A revoked edge pages "off the air", and a failing recorder pages nobody](bugs/a-revoked-edge-pages-off-the-air.md)
- [A rolling restart leaves both sources at one relay](bugs/rolling-restart-leaves-both-sources-at-one-relay.md)
- [A short budget got a stale group while a pair's lead was in doubt](bugs/short-budget-gets-a-stale-group.md)
- [A short group of sound is served beside a fuller copy](bugs/short-sound-is-served-beside-a-fuller-copy.md)
- [A short period in the line-up fails healthy sources](bugs/line-ups-short-period-fails-healthy-sources.md)
- [A silent main sound stayed on the air beside a standby with a silent spare](bugs/silent-main-sound-ties-with-a-silent-spare.md)
- [A site that is short of packets stays dark after a fault](bugs/a-site-short-of-packets-stays-dark.md)
- [A site without `egress` collapses at its first burst](bugs/a-site-without-egress-collapses-at-its-first-burst.md)
- [A slate retries for ever a name that is too long for it](bugs/slate-retries-a-name-that-is-too-long.md)
- [A slate that started in an outage took 6 s to go on the air](bugs/slate-that-starts-in-an-outage-takes-six-seconds.md)
- [A slate's sound was lost, or drifted from its picture](bugs/slates-sound-is-lost-or-drifts.md)
- [A slip in the mesh file drops the revocation that came with it](bugs/a-slip-in-the-mesh-file-drops-its-revocation.md)
- [A slow link crashed the relay that sent on it](bugs/slow-link-crashes-the-relay.md)
- [A source that is silent for a moment is left in mid-group (a limit)](bugs/brief-silence-cuts-a-group.md)
- [A source's first captions came as fresh from a backlog](bugs/first-captions-in-a-backlog-come-as-fresh.md)
- [A stall at a step in the timestamps lost fresh groups](bugs/stall-at-a-step-loses-fresh-groups.md)
- [A standby that started at a break cost viewers of a healthy source](bugs/standby-that-starts-at-a-break-costs-viewers-pictures.md)
- [A standby whose picture had stopped moved its numbers up](bugs/standby-with-no-picture-moves-its-numbers.md)
- [A standby's slow start numbered it ahead for good](bugs/standbys-slow-start-numbers-it-ahead.md)
- [A steered Shaka shows no subtitles](bugs/steered-shaka-shows-no-subtitles.md)
- [A step at the end of a feed's first group lost that group](bugs/step-in-a-feeds-first-group-loses-it.md)
- [A step just after a loss put the timestamps ahead by that loss](bugs/step-just-after-a-loss-gains-its-length.md)
- [A stock source that fails is called ended](bugs/stock-source-that-fails-is-called-ended.md)
- [A stock source's captions from a pause came as fresh](bugs/stock-sources-captions-from-a-pause-come-as-fresh.md)
- [A take, or manual failback, gave way to a fault of the path](bugs/takes-and-manual-failback-give-way.md)
- [A token in a channel's place reaches logs and metrics, and a source can be named `slate`](bugs/token-in-a-names-place-is-logged.md)
- [A track stayed on a detour through a draining relay](bugs/track-stays-on-a-draining-transit.md)
- [A viewer that has waited on a lossy line gets its first groups slowly](bugs/a-viewer-that-waited-on-a-lossy-line-gets-its-groups-slowly.md)
- [A viewer was dark for good after a renumbering](bugs/viewer-is-dark-for-good-after-a-renumbering.md)
- [A wrong language in the line-up takes the sound from every newcomer](bugs/line-up-edit-takes-the-sound.md)
- [AAC at 96 kHz from MP4 has no sound in the player](bugs/player-has-no-sound-at-96-khz.md)
- [An HLS player got pictures again after its relay restarted](bugs/hls-player-gets-pictures-again-after-its-relay-restarts.md)
- [An HLS player that changes language counts twice](bugs/hls-player-that-changes-language-counts-twice.md)
- [An SRT caller hangs up at a small MTU, or tries only one address](bugs/srt-caller-hangs-up-or-never-connects.md)
- [An SRT output gives a protected channel to anybody](bugs/srt-output-is-open-to-anybody.md)
- [An advert break cost a lower rendition two groups](bugs/advert-break-costs-a-lower-rendition-two-groups.md)
- [An audience that vanishes darkens those who stay](bugs/a-vanished-audience-darkens-those-who-stay.md)
- [An edge takes more movers than it has packets for](bugs/an-edge-takes-more-movers-than-it-has-packets-for.md)
- [An ingress's crowd delays its links](bugs/an-ingresss-crowd-delays-its-links.md)
- [An upgrade lists the slate in a recorded programme](bugs/upgrade-lists-the-slate-in-a-recorded-programme.md)
- [Captions come twice after both sources restart](bugs/captions-come-twice-after-both-sources-restart.md)
- [Chromium's own HLS player shows no picture on a channel with MP2 or MP3](bugs/chromiums-own-player-shows-nothing-with-mp2.md)
- [Cues in a backlog kept a pause that was taken back](bugs/cues-in-a-backlog-keep-a-pause-that-was-taken-back.md)
- [Drift and lateness put holes and wrong dates in a recording](bugs/drift-puts-holes-in-a-recording.md)
- [Each change between stereo and 5.1 lost a group of sound](bugs/change-of-sound-format-loses-a-group.md)
- [Every change to or from the slate cut a group](bugs/slate-changes-in-mid-group.md)
- [Four URLs take all of a relay's memory for HLS](bugs/periods-in-urls-take-all-of-hls-memory.md)
- [Freezes of Shaka, and of hls.js on radio, are not counted](bugs/freezes-of-shaka-and-radio-are-not-counted.md)
- [GStreamer aborts at a gap](bugs/gstreamer-aborts-at-a-gap.md)
- [GStreamer loses each segment's last subtitle](bugs/gstreamer-loses-each-segments-last-subtitle.md)
- [GStreamer never starts with subtitles or MP2, past 33 bits](bugs/gstreamer-never-starts-past-33-bits.md)
- [HLS dates leapt ahead and went back after a pause over a step](bugs/dates-go-back-after-a-pause-over-a-step.md)
- [HLS players return late after their site's pause](bugs/hls-players-return-late-after-a-pause.md)
- [Large blocks of sound overfill a decoder's buffer](bugs/ac3-overfills-a-decoders-buffer.md)
- [Long groups and long budgets lost fresh groups](bugs/long-budgets-lose-fresh-groups.md)
- [MP4 with a fragment a GOP lost its first group](bugs/fragments-of-a-gop-lose-their-first-group.md)
- [MPEG-TS out plays sound seconds out of step when the feed multiplexes it over 2 s from its picture](bugs/output-parts-trailing-sound-from-its-picture.md)
- [MPEG-TS out sends a thin picture late beside dense sound](bugs/thin-picture-is-late-beside-dense-sound.md)
- [MPEG-TS out sends stale pictures after a pause, and stays late](bugs/paused-output-sends-stale-pictures.md)
- [Newcomers turn a recorder, or one viewer, out](bugs/newcomers-turn-a-recorder-out.md)
- [One bad group stops the recording of other channels](bugs/one-bad-group-stops-the-recording-of-others.md)
- [One client holds every seat](bugs/one-client-holds-every-seat.md)
- [One damaged byte stops every recorder of a store](bugs/damaged-id-stops-every-recorder.md)
- [One early splice made every later change of source skip](bugs/early-splice-makes-every-take-skip.md)
- [One encoder's sound played with the other's picture](bugs/one-encoders-sound-plays-with-the-others-picture.md)
- [One file closes a recording, or stops `--keep`](bugs/one-file-closes-a-recording-or-stops-keep.md)
- [One refused channel takes its session's others off the air](bugs/refused-channel-closes-its-whole-session.md)
- [Players give way, and never leave](bugs/players-give-way-and-never-leave.md)
- [Players miss an end that comes after the feed has stopped](bugs/players-miss-an-end-after-an-outage.md)
- [Players stop at another codec in a recording](bugs/players-stop-at-another-codec-in-a-recording.md)
- [RTMP's sound tracks swapped at a reconnect](bugs/rtmp-sound-tracks-swap-at-a-reconnect.md)
- [Removing a relay ends the HLS sessions that began there](bugs/removing-a-relay-ends-its-hls-sessions.md)
- [Reports of freezes fill a relay's memory](bugs/freeze-reports-fill-a-relays-memory.md)
- [Rotating the token key takes both sources off the air](bugs/key-rotation-takes-both-sources-off-the-air.md)
- [Sessions keep rights that an edit has taken away](bugs/sessions-keep-rights-that-an-edit-took.md)
- [Shaka in Chromium can't load a channel whose only sound is AC-3](bugs/shaka-cannot-load-a-channel-of-ac3.md)
- [Shaka stops beside a neighbour whose name is within its relay's](bugs/shaka-bars-a-neighbour-with-a-shorter-name.md)
- [Short stalls halve a relay's pace, however idle it is](bugs/short-stalls-halve-a-relays-pace.md)
- [Silence refuses the part that its playlist hints at](bugs/silence-refuses-its-hinted-part.md)
- [Silence that two encoders shared made them repeat](bugs/shared-silence-makes-two-encoders-repeat.md)
- [Steered players who change channel are refused at a half-empty relay](bugs/steered-players-who-change-channel-are-refused.md)
- [The PCR runs fast after a feed begins to come sooner](bugs/pcr-runs-fast-after-a-change-of-delay.md)
- [The UDP output sends nothing through a tunnel, and seems healthy](bugs/udp-output-sends-nothing-through-a-tunnel.md)
- [The drill takes a player's last segment for silence](bugs/the-drill-takes-a-last-segment-for-silence.md)
- [The test of promises misdates a run's end and a sample of routes](bugs/the-recorder-of-promises-misdates-two-things.md)
- [The judge of blank pictures took the first block's quantiser for the picture's](bugs/blank-judge-takes-the-first-blocks-quantiser-for-the-pictures.md)
- [The manual's steps for pools, services and the cache fail as written](bugs/manuals-steps-fail-as-written.md)
- [The packaged cache gives new players the last programme's end](bugs/cache-gives-new-players-the-last-end.md)
- [The packaged cache redirects a preflight, and refuses a long chain](bugs/cache-redirects-a-preflight.md)
- [The packaged cache's restart darkens its site](bugs/a-caches-restart-darkens-its-site.md)
- [The packaged recorder and output stop after a day, and nothing warns of an expiry](bugs/packaged-services-stop-after-a-day.md)
- [The page hides that a taken source is blank, and guesses what is on the air](bugs/page-hides-that-a-taken-source-is-blank.md)
- [The page shows the programme while the slate is on the air](bugs/page-shows-the-programme-while-the-slate-is-on.md)
- [The player drops pictures when a feed's sound is multiplexed a second from them](bugs/player-drops-pictures-when-sound-trails.md)
- [The player loses the last group of a language that the standby lacks](bugs/player-loses-a-languages-last-group.md)
- [The player shows part of a late group when its budget is long](bugs/player-with-a-long-budget-cuts-a-late-group.md)
- [The player shows pictures twice between encoders that share no clock](bugs/player-repeats-pictures-between-two-encoders.md)
- [The player steps down to its lowest rendition some seconds after a failover](bugs/ladder-steps-down-after-a-failover.md)
- [The programme went out while the slate was taken](bugs/programme-goes-out-while-the-slate-is-taken.md)
- [The runbook omits what ends HLS sessions and tokens](bugs/runbook-omits-what-ends-hls-sessions.md)
- [The slate kept viewers from the programme, or from its sound](bugs/slate-keeps-viewers-from-the-programme.md)
- [The status hides a take between programmes](bugs/status-hides-a-take-between-programmes.md)
- [Two breaks within a second cost a group of sound](bugs/two-close-breaks-cost-a-group-of-sound.md)
- [Two changes of the sound's format silenced the next source](bugs/two-changes-of-sound-format-silence-the-next-source.md)
- [Two recorders of separate encoders repeat pictures](bugs/two-recorders-repeat-pictures.md)
- [Two saved scenarios fail on some seeds (open)](bugs/two-saved-scenarios-fail-on-some-seeds.md)
- [Under manual failback, a short stall splits the mesh](bugs/short-stall-splits-the-mesh-under-manual-failback.md)
- [Unlocked encoders drifted apart until a failover was dark](bugs/unlocked-encoders-drift-until-a-failover-is-dark.md)
- [Unlocked encoders repeated pictures after their publishers restarted together](bugs/unlocked-encoders-that-restart-together-repeat.md)
- [Unlocked encoders that started together renumbered their viewers at a failover](bugs/unlocked-encoders-that-start-together-renumber-at-a-failover.md)
- [VLC and GStreamer are handed over with nowhere to go](bugs/vlc-and-gstreamer-are-handed-over-with-nowhere-to-go.md)
- [Viewers behind a twin resumed late](bugs/viewers-behind-a-twin-resume-late.md)
- [Newcomers took HLS players' open files](bugs/newcomers-take-players-open-files.md)
- [Receivers that were a sample apart repeated a block of sound](bugs/receivers-a-sample-apart-repeat-a-block-of-sound.md)
- [Shaka takes a cut-off relay's gap for a group's first part](bugs/shaka-takes-a-gap-for-a-first-part.md)
- [A playlist's start goes back after a short one](bugs/playlists-start-goes-back-after-a-short-one.md)
- [A port rate that was found low stays low, and an idle relay refuses viewers](bugs/low-port-rate-stays-low.md)
- [A port that drops packets delivers old groups on TCP (fixed; a few ms are left)](bugs/dropping-port-delivers-old-groups.md)
- [A publisher exits when its relay answers late](bugs/publisher-exits-when-its-relay-answers-late.md)
- [A publisher fills its uplink with its own copies](bugs/publisher-fills-its-uplink-with-its-own-copies.md)
- [A publisher replaces itself, and stops for good](bugs/publisher-replaces-itself.md)
- [A publisher sends a copy to every relay that is cut off, and replaces itself without end](bugs/publisher-sends-a-copy-to-every-relay-that-is-cut-off.md)
- [A publisher that has moved does not end its channel](bugs/publisher-that-has-moved-never-ends.md)
- [A publisher that returns to its relay cuts a group 6 s later](bugs/publisher-that-returns-cuts-a-group-later.md)
- [A punctual source of two frames a group is left as late](bugs/punctual-source-of-long-frames-is-left.md)
- [A quick restart from a new UDP port loses one more group](bugs/quick-restart-on-a-new-udp-port-loses-a-group.md)
- [A quick restart of a pair's encoder ends every viewer's subscription](bugs/encoder-restart-renumbers-a-pair.md)
- [A radio sender's restart loses two groups](bugs/radio-restart-loses-a-second-group.md)
- [A receiver of a feed over 20 Mbit/s fails to start](bugs/receiver-of-a-heavy-feed-fails-to-start.md)
- [A receiver that is paused across its encoder's restart stays behind the clock](bugs/receiver-paused-across-a-restart-stays-behind.md)
- [A receiver that restarts renumbers the healthy source](bugs/receiver-that-restarts-renumbers-its-partner.md)
- [A receiver that starts just before a step back has its sound out by that step, for good](bugs/receiver-that-starts-before-a-step-loses-lip-sync.md)
- [A receiver that starts while cut off from its partner never counts the wraps](bugs/receiver-that-starts-cut-off-misses-the-wraps.md)
- [A referral that is no address crashes a Go viewer](bugs/a-bad-referral-crashes-a-go-viewer.md)
- [A refused source binds the name `audio` to its language](bugs/refused-source-takes-the-name-audio.md)
- [A refused source retries for ever while one of its relays is down](bugs/refused-source-retries-for-ever.md)
- [A refused source takes the good one off the air](bugs/refused-source-ousts-the-good-one.md)
- [A refused source's catalog is served](bugs/refused-sources-catalog-is-served.md)
- [A refused standby keeps its channel from ending](bugs/refused-source-keeps-the-channel-from-ending.md)
- [A refused viewer waits up to 30 s though the relay has room again](bugs/refused-viewer-waits-though-there-is-room.md)
- [A relay admits more viewers than it has memory for](bugs/admission-ignores-memory.md)
- [A relay blames the viewer's line for its own drops](bugs/relay-blames-the-line-for-its-own-drops.md)
- [A relay crashes when a publisher's source is not in its routing table](bugs/relay-crashes-on-a-source-that-is-not-listed.md)
- [A relay gives no warning that a changed `address` waits for a restart](bugs/changed-address-waits-for-a-restart-unannounced.md)
- [A relay refuses viewers with half of its port free, or movers by a hair](bugs/port-is-underrated-for-half-a-minute.md)
- [A relay says `ended` while a source is live at a relay that its file lacks](bugs/unlisted-relays-source-is-called-ended.md)
- [A relay that announces groups and sends none is left late](bugs/relay-that-only-announces-is-left-late.md)
- [A relay that announces short groups and sends none is not left](bugs/relay-that-announces-groups-and-sends-none-is-not-left.md)
- [A relay that drained, and is back beyond a cut, is not missed](bugs/drained-relay-that-returns-beyond-a-cut-is-not-missed.md)
- [A relay that has just started gives its reserve to newcomers](bugs/restarted-relay-gives-its-reserve-away.md)
- [A relay that is behind gives an HLS player the header from before a restart](bugs/hls-relay-that-is-behind-serves-the-old-header.md)
- [A relay that is dropped from the mesh file in mid-handshake keeps its link](bugs/dropped-relay-keeps-its-link.md)
- [A relay that is out of files raises no alert](bugs/a-relay-that-is-out-of-files-raises-no-alert.md)
- [A relay that is out of files stops answering its peers](bugs/a-relay-that-is-out-of-files-stops-answering-its-peers.md)
- [A relay that starts during another's removal ignores that one's takes](bugs/take-of-a-removed-relay-is-lost.md)
- [A relay that starts serves an ended playlist's URL as live (open)](bugs/ended-playlist-is-live-at-a-relay-that-starts.md)
- [A relay that starts serving a channel lacks recent groups that only the other source has](bugs/starting-relay-lacks-the-other-sources-past.md)
- [A relay that starts while its only peer hangs never becomes ready](bugs/relay-beside-a-hung-peer-is-never-ready.md)
- [A relay that wakes closes its stock viewers on QUIC, though they have waited](bugs/woken-relay-closes-stock-viewers-who-waited.md)
- [A relay that was drained and starts again beyond a cut is never looked for](bugs/drained-relay-returns-behind-a-cut.md)
- [A relay that was removed can still make passes (closed)](bugs/removed-relay-can-still-make-passes.md)
- [A relay whose authority was removed stays linked](bugs/retired-authority-keeps-its-links.md)
- [A relay whose peers all dial it is ready before it has a link](bugs/relay-whose-peers-only-dial-is-ready-with-no-link.md)
- [A relay with an old mesh file hides a take from one that starts behind it](bugs/old-file-in-transit-hides-a-take.md)
- [A relay's crash costs groups to the viewers of sources that never used it](bugs/a-crash-sends-every-source-to-its-other-relays-at-once.md)
- [A relay's name is taken for a client's purpose](bugs/a-relays-name-is-taken-for-a-purpose.md)
- [A relay's pause passes for a restart of every source](bugs/relays-pause-passes-for-restarts-of-sources.md)
- [A relay's pause shifts the numbers of a receiver that restarts elsewhere](bugs/paused-relay-shifts-a-restarted-receivers-numbers.md)
- [A relay's restart, or a long outage, changes a viewer's language](bugs/restart-changes-a-viewers-language.md)
- [A reload replaces a valid public certificate with an expired one](bugs/reload-takes-an-expired-public-certificate.md)
- [A replaced publisher takes its name back](bugs/replaced-publisher-takes-its-name-back.md)
- [A restart darkens a pair whose feed had become late](bugs/restart-after-a-pardoned-delay-is-dark.md)
- [A restart during an ingress's outage keeps a channel from ever ending](bugs/restart-during-an-outage-keeps-a-channel-from-ending.md)
- [A restart within one group loses the next group too](bugs/quick-restart-loses-its-first-group.md)
- [A restore brings a retired signing key back](bugs/restore-revives-a-retired-key.md)
- [A restore drops a token key that was copied as `hitless certs` says](bugs/restore-drops-a-key-that-was-copied-alone.md)
- [A restored relay accepts revoked tokens if a relay has been added since](bugs/added-relay-hides-revocations.md)
- [A retired channel raises `off_air` again at a relay that had the new file early](bugs/retired-channel-is-off-air-again.md)
- [A retired channel raises `off_air` at a relay that restarts](bugs/retired-channel-is-off-air-after-a-restart.md)
- [A revoked or expired token goes on playing behind nginx](bugs/revoked-token-plays-on-behind-nginx.md)
- [A rise in bitrate leaves a relay overfull for good](bugs/a-risen-bitrate-overfills-a-relay.md)
- [A rise in the round trip starves a QUIC viewer](bugs/a-rise-in-the-round-trip-starves-a-quic-viewer.md)
- [A rollback undoes a manual failover, and the next upgrade brings it back](bugs/rollback-undoes-a-manual-failover.md)
- [A route is dropped just after it has been asked](bugs/route-is-dropped-just-after-it-is-asked.md)
- [A run of groups that are cut short passes for whole, if `frames` is declared](bugs/run-of-cut-groups-passes-for-whole.md)
- [A saved take can still undo one that followed a rollback](bugs/saved-take-still-beats-one-after-a-rollback.md)
- [A scene cut just before a boundary costs a group, and two end the publisher](bugs/scene-cut-beside-a-boundary-ends-the-publisher.md)
- [A screen that had just gone still was misdated at a new ingress](bugs/still-screen-is-misdated-at-a-new-ingress.md)
- [A second copy that goes unconfirmed can reach a stock viewer past its budget](bugs/unconfirmed-second-copy-is-over-the-budget.md)
- [A second copy that just misses on a tight line makes playback resume late](bugs/second-copy-just-misses-on-a-tight-line.md)
- [A second group of two batched frames is dated too young](bugs/second-group-of-two-batched-frames-is-dated-late.md)
- [A second path through an older relay hides a source's cover](bugs/second-path-through-an-older-relay-hides-the-cover.md)
- [A second relay with a name in use raises no alert](bugs/name-conflict-raises-no-alert.md)
- [A second slate's pictures were late, or lost](bugs/second-slate-is-late-or-lost.md)
- [A second track got no room at a failover on a narrow link](bugs/second-track-gets-no-room-at-a-failover.md)
- [A second upgrade undoes a later take](bugs/second-upgrade-undoes-a-later-take.md)
- [A second upgrade undoes a manual failover](bugs/saved-take-undoes-a-manual-failover.md)
- [A sender that restarts within a minute darkens the channel for up to a minute](bugs/sender-that-restarts-soon-darkens-the-channel.md)
- [A sender that returns replays a cue whose picture has passed](bugs/returning-sender-replays-a-cue-that-has-passed.md)
- [A short budget skips a group when a kept source's picture stops](bugs/short-budget-skips-when-a-kept-sources-picture-stops.md)
- [A short jump in a feed that has become late costs a group](bugs/short-jump-in-a-late-feed-costs-a-group.md)
- [A short pause of the relay is blamed on the viewer's line](bugs/relays-pause-is-blamed-on-the-line.md)
- [A short second group of a source without timestamps passes, though the standby has all of it](bugs/short-second-group-without-timestamps-passes.md)
- [A sign of life follows a request's signal](bugs/sign-of-life-follows-a-signal.md)
- [A site's edges fail back 16 s apart](bugs/edges-fail-back-apart.md)
- [A slow host gives stock viewers stale groups](bugs/slow-host-gives-stock-viewers-stale-groups.md)
- [A slow relay is left late, and the leaving fills its port](bugs/slow-relay-is-left-late-and-loudly.md)
- [A slow source is left late after a link was narrow](bugs/slow-source-is-left-late-after-a-link-was-narrow.md)
- [A slow source is left too late for a busy edge](bugs/a-slow-source-is-left-too-late.md)
- [A slow source without timestamps is served however late it runs](bugs/slow-source-without-timestamps-is-served-stale.md)
- [A slowed relay harms viewers before it has shed them](bugs/slowed-relay-harms-viewers-before-it-has-shed-them.md)
- [A small leap in the timestamps hides that much of an undeclared source's lateness](bugs/leap-hides-an-undeclared-sources-lateness.md)
- [A small port is overfilled, and its viewers skip with no fault](bugs/small-port-is-overfilled.md)
- [A small port that a crowd has overfilled stays dark for everybody](bugs/overfilled-port-never-recovers.md)
- [A small relay that movers have filled stays so](bugs/a-small-relay-that-movers-filled-stays-so.md)
- [A small step in the timestamps costs a pair a group](bugs/small-step-costs-a-pair-a-group.md)
- [A source at 29.97 frames a second waits before it publishes](bugs/source-at-29.97-waits-before-it-publishes.md)
- [A source leaves a sound relay for one that has just started](bugs/source-moves-to-a-relay-that-has-just-started.md)
- [A source leaves its side of a cut for one that has its partner](bugs/source-leaves-its-side-of-a-cut-for-its-partners.md)
- [A source of many channels never catches up on TLS](bugs/a-source-of-many-channels-never-catches-up-on-tls.md)
- [A source of single frames that has slowed twice is dated ever earlier](bugs/single-frames-that-slowed-twice-are-dated-ahead.md)
- [A source of two frames a group that drops out in its first groups is taken for late](bugs/source-of-few-frames-that-drops-out-early-is-taken-for-late.md)
- [A source of whole groups seems silent at its second group](bugs/source-of-whole-groups-seems-silent-at-its-start.md)
- [A source of whole groups that was late for good was served up to 4 s after its 20 s](bugs/whole-groups-are-pardoned-a-group-late.md)
- [A source stays on an ingress that is cut off, and the channel is dark](bugs/source-stays-on-a-cut-off-ingress.md)
- [A source stays on its side of a cut that its relay does not count](bugs/source-misses-a-cut-that-its-relay-does-not-count.md)
- [A source takes a relay that wakes for another side of a cut](bugs/source-takes-a-relay-that-wakes-for-another-side.md)
- [A source that changes its relay loses a long group](bugs/sources-move-loses-a-long-group.md)
- [A source that had moved was level with itself, and lost its lag](bugs/source-that-moves-is-level-with-itself.md)
- [A source that is late for good keeps its viewers beside a punctual one](bugs/late-source-is-always-about-to-finish.md)
- [A source that is stalled when it is first heard opens with an old group, which passes for fresh (partly open)](bugs/stalled-source-opens-with-an-old-group.md)
- [A source that leaves its groups open goes dark after 128](bugs/open-groups-end-a-track.md)
- [A source that lists several relays finds the far side of a cut after more than 3 s](bugs/long-list-finds-the-far-side-late.md)
- [A source that makes up a gap, or catches up, went dark](bugs/source-that-makes-up-a-gap-goes-dark.md)
- [A source that never met its predecessor does not go on from its numbers](bugs/restarted-ingress-forgets-the-timeline.md)
- [A source that restarts its numbers a little lower waits for 20 s (open)](bugs/source-that-restarts-a-little-lower-waits.md)
- [A source that skips groups passes for one whose numbers rise by more than one (open for small steps of single frames)](bugs/source-that-skips-groups-passes-for-a-stride.md)
- [A source that stalled as its frame rate rose had a group dated too late](bugs/undeclared-slow-source-is-dated-too-late.md)
- [A source that stops in its first groups is left late, though its standby keeps time](bugs/young-source-is-left-late-beside-a-steady-one.md)
- [A source whose numbers rise by more than one loses most groups](bugs/numbers-that-rise-by-more-than-one.md)
- [A source whose relay is cut off exits as refused, though that relay takes its token](bugs/rejections-add-up-at-a-relay-that-is-cut-off.md)
- [A source with long frames is hedged 300 ms too soon](bugs/long-frames-are-not-waited-for.md)
- [A source with no clock stayed dark after its ingress had paused](bugs/clockless-source-stays-dark-after-its-ingress-paused.md)
- [A source without timestamps that slows in its first groups is left late](bugs/source-that-slows-in-its-first-groups-is-left-late.md)
- [A source's name may be blank, or end in a space](bugs/blank-source-name-is-accepted.md)
- [A source's next group holds up the standby's copy of one that it gave up](bugs/next-group-holds-up-the-one-that-is-fetched-again.md)
- [A sparse frame's time on a narrow link starts a second copy](bugs/sparse-frame-on-a-narrow-link-starts-a-second-copy.md)
- [A sparse track gets the wrong signal, or none](bugs/sparse-track-gets-the-wrong-signal.md)
- [A splice that moves the keyframes earlier takes a channel off the air for 26 s](bugs/moved-keyframes-darken-a-channel.md)
- [A splice that resets the continuity counters unmarked costs a picture](bugs/unmarked-splice-costs-a-picture.md)
- [A splice that sets the times back a little costs a group of each track](bugs/splice-a-little-backwards-costs-a-group.md)
- [A splice within a GOP also loses the whole GOP after it](bugs/rough-splice-loses-the-next-gop.md)
- [A stall in a track of few frames costs a group on a narrow link](bugs/stall-of-few-frames-costs-a-group-on-a-narrow-link.md)
- [A stall that recurs makes failback oscillate](bugs/recurring-stall-makes-failback-oscillate.md)
- [A standby has the viewer's language, and supplies another or none](bugs/standby-with-the-language-does-not-supply-it.md)
- [A standby that is ahead at a heal renumbers viewers](bugs/standby-that-is-ahead-at-a-heal-renumbers-viewers.md)
- [A standby that is numbered a few groups ahead takes a healthy channel off the air (partly open)](bugs/standby-that-is-numbered-ahead-darkens-the-channel.md)
- [A standby that joins costs viewers a group that a scene cut shortened](bugs/joining-standby-holds-up-a-scene-cut.md)
- [A standby that leads sets its players' pace, and they freeze at a later fault](bugs/a-leading-standby-sets-the-players-pace.md)
- [A standby that restarted after its partner's death was served over the budget](bugs/restarted-survivor-is-served-over-the-budget.md)
- [A standby that starts a moment sooner names the sound](bugs/standby-that-starts-a-moment-sooner-names-the-sound.md)
- [A standby with a wrong timescale takes a sound source off the air for good](bugs/standby-with-a-wrong-timescale-darkens-the-channel.md)
- [A standby with earlier keyframes takes the viewers](bugs/standby-with-earlier-keyframes-takes-the-viewers.md)
- [A standby with its languages in another order raises no alarm](bugs/standby-with-other-languages-raises-no-alarm.md)
- [A standby with its own timestamps forgets a break](bugs/standby-with-its-own-timestamps-forgets-a-break.md)
- [A standby without timestamps that begins with a backlog takes the channel off the air](bugs/standbys-backlog-darkens-the-channel.md)
- [A standby's last state never comes if it leaves just after the lead dies](bugs/standbys-last-state-never-comes.md)
- [A standby's late picture stops the main source's captions](bugs/standbys-late-picture-stops-the-main-sources-captions.md)
- [A standby's own name for a language is listed for a moment](bugs/standbys-name-for-a-language-is-listed-for-a-moment.md)
- [A standby's punctual group is passed over as too late for players](bugs/doubt-passes-over-a-punctual-group.md)
- [A standby's visit takes a sound track out of the catalog](bugs/standbys-visit-hides-a-sound-track.md)
- [A starved edge is slow to leave a source that sends whole groups](bugs/starved-edge-is-slow-to-leave-a-batching-source.md)
- [A starved edge resumes late after a batching source skips a group](bugs/starved-edge-resumes-late-after-a-skipped-batch.md)
- [A starved relay makes a wide link slow](bugs/starved-relay-makes-a-wide-link-slow.md)
- [A starved relay's own pauses contradicted a declared period (fixed)](bugs/relays-own-pauses-contradict-a-period.md)
- [A steered hls.js loops its last two seconds in an outage](bugs/steered-hls-js-loops-in-an-outage.md)
- [A steered hls.js stops at a short outage if its own relay is dead](bugs/steered-hls-js-ends-on-its-dead-relay.md)
- [A step ahead in a receiver's first seconds put its sound out for good](bugs/step-ahead-in-a-receivers-first-seconds.md)
- [A step in the timestamps misplaces a subtitle that is waiting](bugs/step-misplaces-a-waiting-subtitle.md)
- [A step in the timestamps, or a reconnect, loses or moves a cue](bugs/step-or-reconnect-loses-a-cue.md)
- [A stock WebSocket session stops after some channel changes](bugs/a-stock-websocket-session-stops-after-some-channel-changes.md)
- [A stock application on QUIC that reads late gets stale groups](bugs/lagging-stock-application-on-quic-reads-old-groups.md)
- [A stock player stays dark when its source starts a new count within a few seconds](bugs/stock-player-stays-dark-after-a-quick-recount.md)
- [A stock source changes its language before its catalog (open)](bugs/stock-source-changes-language-before-its-catalog.md)
- [A stock viewer is disconnected when its round trip rises](bugs/stock-viewer-is-cut-off-when-its-round-trip-rises.md)
- [A stock viewer on TCP learns of its relay's crash after 15 s](bugs/stock-viewer-learns-of-a-crash-late.md)
- [A stock viewer on TLS seems to get groups out of order](bugs/stock-viewer-on-tls-seems-to-get-groups-out-of-order.md)
- [A stock viewer on a slow line resumes late after a fault early in a group](bugs/stock-viewer-on-a-slow-line-resumes-late.md)
- [A stock viewer on a tight line skips its first groups](bugs/stock-joiner-on-a-tight-line-skips.md)
- [A stock viewer reads most of a group that is then withdrawn](bugs/stock-viewer-reads-a-group-that-is-withdrawn.md)
- [A stock viewer reads part of a group that could not have been in time](bugs/stock-viewer-reads-a-group-that-cannot-be-in-time.md)
- [A stock viewer stays at a relay that is cut off (open)](bugs/a-stock-viewer-stays-at-a-relay-that-is-cut-off.md)
- [A stock viewer that is held as a channel ends takes a cut group for a whole one](bugs/held-stock-viewer-takes-a-cut-group-for-whole.md)
- [A stock viewer with a long budget gets `unavailable` a hundred times a second](bugs/long-budget-spins-on-unavailable.md)
- [A stock viewer with a long budget has no signal for 20 s when its line collapses](bugs/long-budget-puts-off-the-signal.md)
- [A stock viewer's raised budget has no room for a failover](bugs/raised-budget-has-no-room-for-a-failover.md)
- [A stream key or a passphrase is logged after a small slip](bugs/stream-key-is-logged-after-a-slip.md)
- [A stream skips a second copy that would fit (fixed)](bugs/stream-skips-a-second-copy-that-would-fit.md)
- [A streaming stock viewer loses a track's first group](bugs/streaming-stock-viewer-loses-a-tracks-first-group.md)
- [A streaming viewer who resumes skips a group, if the main source has just returned](bugs/streaming-viewer-skips-when-the-main-source-has-just-returned.md)
- [A subtitle that the feed keeps sending vanishes](bugs/repeated-subtitle-vanishes.md)
- [A switch blames the wrong relay or link, or forgets which it was](bugs/switch-blames-the-wrong-part.md)
- [A switch that `prefer` causes is reported as a take](bugs/prefer-is-reported-as-a-take.md)
- [A take back to a source that trails comes a group late](bugs/take-back-comes-a-group-late.md)
- [A take beside a slow link changes the source four times](bugs/take-beside-a-slow-link-changes-source-four-times.md)
- [A take is refused for twice the standby's delay](bugs/take-is-refused-for-twice-the-delay.md)
- [A take of a source that trails is confirmed, and moves nobody](bugs/take-of-a-trailing-source-moves-nobody.md)
- [A take that a retired relay has sealed is lost at the next restart](bugs/retired-relays-seal-loses-a-take.md)
- [A take that is held up before its reading undoes a later one](bugs/held-up-take-undoes-a-later-one.md)
- [A take that timed out replaces a later one](bugs/timed-out-take-applies-later.md)
- [A token whose `nbf` is huge is accepted now](bugs/token-with-a-huge-nbf-is-accepted.md)
- [A token with `"exp": null` never expires](bugs/token-with-null-expiry-never-expires.md)
- [A token with one seat takes all of a relay's room](bugs/one-seat-fills-a-relay.md)
- [A track marked `State` goes stale unless the relays know its name](bugs/state-track-goes-stale-under-another-name.md)
- [A track never fails back behind a link with no room for two copies](bugs/no-failback-behind-a-narrow-link.md)
- [A track of events that rests is said to have no source](bugs/resting-events-are-said-to-have-no-source.md)
- [A track of single pictures changes its source twice with no fault](bugs/first-pictures-change-the-source.md)
- [A track that a connected source finished once is `ended` for good](bugs/finished-track-is-ended-for-good.md)
- [A track that comes or goes makes a relay raise an HLS player's numbers](bugs/new-track-makes-hls-players-leap.md)
- [A transit's crash cuts a group that could go on](bugs/transits-crash-cuts-a-group-that-could-go-on.md)
- [A viewer can freeze when a crowded relay drains](bugs/viewer-freezes-at-a-crowded-drain.md)
- [A viewer finds the one good relay of a long list late](bugs/long-list-of-silent-relays-is-searched-late.md)
- [A viewer is never told of its token's expiry while one relay is away](bugs/expiry-is-not-reported-while-a-relay-is-away.md)
- [A viewer of 200 tracks needs 19 s to get them back after an outage](bugs/many-tracks-return-slowly-after-an-outage.md)
- [A viewer of cues or captions bounces between two relays](bugs/viewer-of-events-bounces-between-relays.md)
- [A viewer of over eight pictures loses groups when it moves to a busy relay](bugs/wall-of-screens-loses-groups-when-it-moves.md)
- [A viewer of several tracks skips a group when it moves on a modest line](bugs/several-tracks-skip-at-a-move-on-a-modest-line.md)
- [A viewer of several tracks takes a move for a jam, and is late for the next](bugs/a-viewer-of-several-tracks-takes-a-move-for-a-jam.md)
- [A viewer of state tracks alone waits ever longer after refusals](bugs/a-viewer-of-a-catalog-waits-ever-longer.md)
- [A viewer on QUIC resumes late after its only relay wakes](bugs/quic-viewer-resumes-late-after-its-only-relay-wakes.md)
- [A viewer on QUIC whom its relay can't hear gets thin groups 3.5 s late](bugs/unheard-viewer-of-thin-groups-plays-late.md)
- [A viewer skips a group, or resumes late, when it moves on a lossy line](bugs/viewer-skips-at-a-move-on-a-lossy-line.md)
- [A viewer stays dark after a silence, if most of its relays are cut off](bugs/viewer-stays-dark-after-its-line-freezes.md)
- [A viewer stays too long on a count that can't serve it, beside a punctual one](bugs/viewer-stays-on-a-count-that-is-too-late.md)
- [A viewer stops for good on a token that a relay would take](bugs/refusal-that-would-pass-ends-a-watch.md)
- [A viewer that has had a signal throws away up to 30 s of a new count (partly open)](bugs/viewer-throws-away-a-new-count.md)
- [A viewer that has vanished keeps its seat, and locks itself out](bugs/vanished-viewer-keeps-its-seat.md)
- [A viewer who has changed channel freezes in a failover, and a crowd with sound overfills the port](bugs/viewer-who-changed-channel-freezes.md)
- [A viewer who joins amid two faults starts late](bugs/joiner-amid-two-faults-starts-late.md)
- [A viewer who joins as both sources start gets the standby](bugs/joiner-gets-the-standby-when-both-sources-start.md)
- [A viewer who joins resting captions is told that the channel has ended](bugs/joiner-of-resting-captions-is-told-unavailable.md)
- [A viewer who moves loses a caption that is still fresh](bugs/a-mover-loses-a-caption-that-is-still-fresh.md)
- [A viewer who raises its budget after `too long` hangs with no signal](bugs/raised-budget-hangs-after-too-long.md)
- [A viewer who was away over the end never hears of it](bugs/viewer-away-over-the-end-never-hears-it.md)
- [A viewer who was waiting misses the first captions of a burst](bugs/a-waiting-viewer-misses-the-first-captions.md)
- [A viewer whose relay dies as the channel ends is never told `ended`](bugs/mover-is-never-told-that-the-channel-ended.md)
- [A viewer with a budget of 3 s lost a group 8 s after a backlog](bugs/backlog-after-a-stalled-opening-teaches-a-short-period.md)
- [A viewer with a short budget missed a new pair's first two groups](bugs/short-budget-misses-a-new-pairs-first-groups.md)
- [A viewer with a short budget resumes late at an edge that lacked its channel](bugs/short-budget-resumes-late-at-a-cold-edge.md)
- [A viewer with a short budget stays dark on a source that the others can use (open in part)](bugs/short-budget-among-longer-ones-stays-dark.md)
- [A viewer with a short budget stays dark on a source that trails, and no risk is shown](bugs/short-budget-stays-on-a-source-that-trails.md)
- [A web page can get past the admin port's guard](bugs/web-page-reaches-the-admin-port.md)
- [A whole group is reset as `cut`, and sent again, for a fault in the next](bugs/whole-group-is-cut-for-a-fault-in-the-next.md)
- [A whole group was passed over until playback was late](bugs/whole-group-is-passed-over-until-playback-is-late.md)
- [A woken edge says `ended` of a source that has come back](bugs/woken-edge-says-ended.md)
- [A world does not repeat on a busy machine](bugs/world-does-not-repeat-on-a-busy-machine.md)
- [A wrong guess outvotes a declared period, and makes groups stale](bugs/guess-outvotes-a-declared-period.md)
- [A wrong track that a source adds later takes the channel off the air](bugs/late-misfit-takes-the-channel-off-the-air.md)
- [A young track waits longer for a silent source (fixed but for its first group)](bugs/young-track-waits-longer-for-a-silent-source.md)
- [AAC with a layout of its own is dropped](bugs/aac-with-a-layout-of-its-own-is-dropped.md)
- [After `renumbered`, a viewer misses a group that the standby has](bugs/renumbered-viewer-misses-the-standbys-group.md)
- [After a channel that was too big for the line, the next takes up to 20 s](bugs/next-channel-is-slow-after-one-too-big-for-the-line.md)
- [After a failover in a break, relays list it differently](bugs/relays-list-a-break-differently.md)
- [After a move, the Go library gives timestamps with the wrong timescale](bugs/wrong-timescale-after-a-move.md)
- [After a renewal of certificates, a relay's next crash stalls its QUIC clients](bugs/quic-clients-resume-late-after-a-renewal-and-a-crash.md)
- [After a site goes silent, the later dials come too late](bugs/late-dials-after-a-site-goes-silent.md)
- [After an edit of the line-up, an HLS player that chooses English gets German](bugs/hls-index-keeps-the-language-from-before-an-edit.md)
- [After both relays of a pair pause, half of their viewers stay dark](bugs/earlier-viewers-stay-dark-after-both-relays-pause.md)
- [After every relay restarts, viewers first get the source that the operator left](bugs/restart-plays-the-source-that-was-left.md)
- [After one track drops out, a stock player never gets it back](bugs/stock-player-never-gets-one-track-back.md)
- [After three short cuts, a clean exit never ends the channel](bugs/clean-exit-after-three-cuts-never-ends.md)
- [After two brief stalls, a silent failover was 0.8 s late](bugs/long-silence-is-taken-for-a-brief-stall.md)
- [An HLS feed that ffmpeg reads without `-re` is `unavailable` (open in part)](bugs/hls-feed-without-re-misses-the-budget.md)
- [An HLS player stops between a relay that saw a discontinuity and one that missed it](bugs/hls-player-stops-between-relays-that-count-differently.md)
- [An HLS player that is behind gets 404 at a relay with other viewers](bugs/hls-player-gets-404-at-a-relay-with-other-viewers.md)
- [An HLS playlist panics once its numbers wrap](bugs/hls-playlist-panics-when-its-numbers-wrap.md)
- [An HLS viewer who chooses another language freezes](bugs/hls-viewer-freezes-at-a-change-of-language.md)
- [An RTMP sender that doesn't read is cut off](bugs/rtmp-sender-that-does-not-read-is-cut-off.md)
- [An RTMP sender whose timestamps start at 2^30 ms publishes nothing](bugs/rtmp-with-high-timestamps-is-dark.md)
- [An RTP sender that numbers afresh is ignored](bugs/rtp-restart-is-taken-for-old-packets.md)
- [An age leaves out the time that the first frame covers](bugs/age-leaves-out-the-first-frame.md)
- [An earlier programme's finish ends one that crashed](bugs/earlier-finish-ends-a-programme-that-crashed.md)
- [An earlier source that returns late hides its lead (open in part)](bugs/earlier-source-that-returns-late-hides-its-lead.md)
- [An early word is believed for good](bugs/early-word-is-believed-for-good.md)
- [An edge and an ingress echoed a flag back and forth](bugs/edge-and-ingress-echo-a-flag-for-ever.md)
- [An edge forgot the lead of a source that had gone (open in part)](bugs/survivor-loses-groups-within-the-budget.md)
- [An edge refuses movers who would fit if they are lighter than its own viewers](bugs/edge-refuses-lighter-movers-who-fit.md)
- [An edge that counts as half full still refuses movers who would fit](bugs/half-full-edge-refuses-movers-who-fit.md)
- [An edge that is cut off goes on saying `ended` after the source has returned](bugs/cut-off-edge-repeats-ended.md)
- [An edge that is short of CPU has a group left out on a wide link](bugs/starved-edge-has-a-group-left-out.md)
- [An edge's first viewer starts behind if the backlog takes over 1 s (open)](bugs/first-viewer-starts-behind-on-a-slow-backlog.md)
- [An edge's first viewer starts up to a whole budget behind the newest group](bugs/first-viewer-of-an-edge-starts-on-a-backlog.md)
- [An edit that is loaded by SIGHUP and undone at once stays in force](bugs/edit-undone-after-sighup-stays-in-force.md)
- [An empty relay beside a large one admits nobody](bugs/an-empty-relay-beside-a-large-one-admits-nobody.md)
- [An encoder that happens to restart at the timestamp where it stopped is dark](bugs/restart-at-the-timestamp-where-it-stopped-is-dark.md)
- [An encoder that is back within the group that it cut darkens a pair](bugs/quick-restart-darkens-a-pair.md)
- [An encoder that restarts behind the manual's pipeline darkens the channel](bugs/restart-behind-ffmpeg-darkens-the-channel.md)
- [An encoder that restarts with later boundaries is taken for up to 2 s late](bugs/restart-with-later-boundaries-passes-for-late.md)
- [An encoder whose timestamps lose a few seconds over a restart is dark for 28 s more](bugs/encoder-that-loses-time-is-dark.md)
- [Drifting numbers make a standby on another clock late](bugs/drift-leaves-a-standby-on-another-clock-late.md)
- [An encoder's dropped frames cost whole groups](bugs/dropped-frames-cost-whole-groups.md)
- [An encoder's restart costs 2 s more sound than picture](bugs/restart-costs-more-sound-than-picture.md)
- [An ended programme's state is served in the next](bugs/ended-programmes-state-is-served.md)
- [An idle session that was once told `unavailable` never gives way](bugs/session-that-was-told-unavailable-never-gives-way.md)
- [An ingress that pauses while it drains costs a group](bugs/relay-that-pauses-in-a-drain-costs-a-group.md)
- [An ingress that wakes from a long pause serves its backlog as live](bugs/paused-ingress-forgives-its-own-pause.md)
- [An old cue that is fetched for one viewer makes another `unavailable`](bugs/old-cue-brings-a-false-unavailable.md)
- [An older catalog stays in force, or an aborted one destroys the last](bugs/older-catalog-stays-in-force.md)
- [An older relay ends the playlist of a player that joined near a gap](bugs/older-relay-ends-a-playlist-joined-near-a-gap.md)
- [An older take or release beats a later one when a cut heals](bugs/older-take-wins-at-a-heal.md)
- [An older viewer gets a cue twice when the channel ends](bugs/older-viewer-gets-a-cue-twice-at-the-end.md)
- [An only path that is 5% short delivers nothing](bugs/only-path-slightly-too-narrow-delivers-nothing.md)
- [An opening group of long frames is dated by a later partner](bugs/opening-group-of-long-frames-is-dated-by-a-later-partner.md)
- [An outage gives away the room of HLS players](bugs/outage-gives-away-the-room-of-hls-players.md)
- [An outage that ends turns admitted viewers out](bugs/passing-outage-turns-viewers-out.md)
- [An outage that was seen once on an overloaded machine (open)](bugs/track-stops-on-an-overloaded-machine.md)
- [An overloaded ingest drops groups](bugs/overloaded-ingest-drops-groups.md)
- [An undeclared channel goes dark if its groups change length soon after a failover](bugs/standby-goes-dark-when-groups-change-length.md)
- [An undeclared source is misdated in three ways](bugs/undeclared-source-is-misdated-in-three-ways.md)
- [An undeclared source that falls to one frame a group loses a group (open)](bugs/fall-to-one-frame-a-group-loses-a-group.md)
- [An undeclared source that sent whole groups at once lost its first](bugs/source-of-whole-groups-loses-its-first.md)
- [An undeclared source's short group passes for whole if no standby has more (partly open)](bugs/undeclared-short-group-passes-for-whole.md)
- [An upgrade of all relays at once undoes a take that followed a rollback](bugs/upgrade-all-at-once-undoes-a-take.md)
- [An upgrade step does not say that it takes a channel off the air](bugs/upgrade-step-hides-its-outage.md)
- [An upgrade under manual failback can replace a take](bugs/upgrade-replaces-a-take.md)
- [Any viewer passes by nginx's cache with a malformed preview](bugs/malformed-preview-passes-by-the-cache.md)
- [At 60 frames a second, a source's first group lacks its last picture](bugs/first-group-lacks-its-last-picture.md)
- [At a busy edge, a standby that leads still sets its players' pace (open)](bugs/leading-standby-sets-the-pace-at-a-busy-edge.md)
- [Behind a balancer, a viewer is still locked out by its own dead connection](bugs/balancer-answers-for-a-vanished-viewer.md)
- [Behind the nginx recipe, a short pause of the last relay ends players](bugs/nginx-answers-502-after-a-short-pause.md)
- [Beside a source with a cover, one without is dated too late](bugs/source-without-a-cover-is-dated-too-late.md)
- [Captions and cues stay at a relay that the video has left](bugs/captions-stay-at-a-relay-that-the-video-has-left.md)
- [Captions are lost for 10 s and more after a source reconnects (open)](bugs/captions-are-lost-after-a-reconnect.md)
- [Captions are lost or repeated when a pair's counts overlap](bugs/captions-are-lost-or-repeated-when-counts-overlap.md)
- [Captions are lost with no fault, or called too long](bugs/captions-are-lost-with-no-fault.md)
- [A caption comes twice, and the next is lost, when its track changes kind](bugs/caption-is-repeated-when-its-track-changes-kind.md)
- [Captions from a pause pass for fresh, and can end a subscription](bugs/captions-from-a-pause-pass-for-fresh.md)
- [Captions from a source of their own are `unavailable` at each rest](bugs/captions-of-their-own-source-are-unavailable.md)
- [Captions that have come evenly are dated an interval too old (partly open)](bugs/even-captions-are-dated-an-interval-too-old.md)
- [Captions that only a standby with its own count has are lost](bugs/captions-of-a-standby-with-its-own-count-are-lost.md)
- [Changes to a heavier channel take the movers' room](bugs/heavier-channels-take-the-movers-room.md)
- [Changing back to a channel overfills a relay for good](bugs/changing-back-overfills-a-relay.md)
- [Clients without a token run a relay out of memory](bugs/clients-without-a-token-run-a-relay-out-of-memory.md)
- [Cues are lost or repeated while an edge waits for a taken source](bugs/tracks-pass-for-state-while-a-take-waits.md)
- [Cues for one picture are lost, with no fault](bugs/cues-for-one-picture-are-lost.md)
- [Cues stay behind a slow link that their pictures have left](bugs/cues-stay-behind-a-slow-link.md)
- [Cues that have yet to begin are cut off by a hiccup](bugs/cues-that-have-yet-to-begin-are-cut-off.md)
- [Draining an ingress freezes viewers, or costs them a group](bugs/draining-an-ingress-is-a-crash-to-the-edge.md)
- [Draining an ingress skips groups when a source's uplink is narrow](bugs/drain-on-a-narrow-uplink-skips-groups.md)
- [Dropping an old revocation blocks the new one in the same edit](bugs/dropped-revocation-blocks-a-new-one.md)
- [Each change of state opens detours](bugs/each-change-of-state-opens-detours.md)
- [Early frames overrun the pace, and delay a low-latency viewer](bugs/early-frames-overrun-the-pace.md)
- [Events hide that the video is missing](bugs/events-hide-that-video-is-missing.md)
- [Events stop with no signal after their numbers go back](bugs/events-stop-after-numbers-go-back.md)
- [Every MPEG-TS receiver dies after 26.5 hours, and a pair dies together](bugs/receivers-die-together-after-26-hours.md)
- [Failback takes over a minute when the feed of both sources turns bursty](bugs/failback-takes-minutes-when-a-shared-feed-turns-bursty.md)
- [Finished streams and cancelled requests on HTTP/3 fill a relay's memory](bugs/finished-streams-fill-a-relays-memory.md)
- [Firefox shows no code for a refusal (open)](bugs/firefox-shows-no-code-for-a-reset.md)
- [Four seeds of the sweep with events break a promise (open in part)](bugs/four-seeds-of-the-sweep-with-events.md)
- [Frame rates that fall or differ are misdated behind relays of version 3](bugs/frame-rates-are-misdated-behind-older-relays.md)
- [Frequent captions stay on a source that has stalled](bugs/frequent-captions-stay-on-a-stalled-source.md)
- [Go viewers get cues in the wrong timescale](bugs/go-viewers-get-cues-in-the-wrong-timescale.md)
- [Groups after an undeclared source's rest are lost (partly open)](bugs/groups-after-a-rest-are-lost.md)
- [Groups of 3.8 to 3.95 s never play](bugs/groups-that-nearly-fill-the-budget-never-play.md)
- [Groups of 8 s or more bring a false `unavailable`](bugs/groups-of-eight-seconds-bring-a-false-signal.md)
- [Groups that an undeclared source means to be short are lost (partly open)](bugs/groups-that-are-meant-to-be-short-are-lost.md)
- [HE-AAC is described as plain AAC at half its rate](bugs/he-aac-is-described-as-plain-aac.md)
- [The playlist of a live channel says that it has ended](bugs/hls-playlist-of-a-live-channel-ends.md)
- [HLS ends the wrong break](bugs/hls-ends-the-wrong-break.md)
- [HLS keeps the old picture shape after a restart](bugs/hls-keeps-the-old-picture-shape.md)
- [HLS lists silence in place of sound that has arrived](bugs/hls-lists-silence-for-sound-that-has-arrived.md)
- [HLS lists the break of a standby that has another feed](bugs/hls-lists-the-break-of-another-feed.md)
- [HLS players and other viewers who come together overfill a relay](bugs/hls-players-and-viewers-who-come-together-overfill-a-relay.md)
- [HLS players and viewers that hold much run a relay out of memory](bugs/hls-players-and-viewers-that-hold-much-run-a-relay-out-of-memory.md)
- [HLS players count against no limit of the network](bugs/hls-players-count-against-no-limit.md)
- [HLS players overfill a port of unknown rate](bugs/hls-players-overfill-a-port-of-unknown-rate.md)
- [HLS players who share a token with `seats` overfill a relay](bugs/seats-let-hls-players-overfill-a-relay.md)
- [HLS players with valid tokens stop when their channel ceases to be public](bugs/closing-a-public-channel-stops-players-with-tokens.md)
- [HLS players' bursts make a relay's other viewers freeze at a failover](bugs/hls-bursts-harm-other-viewers.md)
- [HLS playlists bend four rules of the specification](bugs/hls-playlists-bend-four-rules.md)
- [HLS plays the wrong language of a radio channel](bugs/hls-plays-the-wrong-language-of-a-radio-channel.md)
- [HLS subtitles vanish while the first rendition is dead](bugs/hls-subtitles-vanish-with-the-first-rendition.md)
- [HLS viewers behind a cache stay dark while its relay is cut off](bugs/hls-viewers-stay-dark-at-a-relay-that-is-cut-off.md)
- [Half a mesh file expels peers and lifts revocations](bugs/half-a-mesh-file-is-obeyed.md)
- [Half a mesh file is obeyed if it was saved as UTF-16](bugs/half-a-mesh-file-in-utf-16-is-obeyed.md)
- [Half a mesh file lifts a recent revocation](bugs/half-a-file-lifts-a-recent-revocation.md)
- [Half hellos keep everybody off QUIC](bugs/half-hellos-keep-everybody-off-quic.md)
- [A short group misstates a source's time](bugs/short-group-misstates-a-sources-time.md)
- [A receiver with late input passes for a restarted encoder](bugs/late-receiver-passes-for-a-restarted-encoder.md)
- [Held pictures pass for a silent source](bugs/held-pictures-pass-for-a-silent-source.md)
- [Hellos that name the mesh darken a relay's viewers](bugs/hellos-that-name-the-mesh-darken-a-relay.md)
- [Hiccups of its links make an empty relay refuse every newcomer as "full"](bugs/link-hiccups-keep-newcomers-out.md)
- [Idle HTTP connections keep viewers and sources out](bugs/idle-http-connections-keep-viewers-and-sources-out.md)
- [Idle sessions that once watched never give way](bugs/sessions-that-once-watched-never-give-way.md)
- [If its input stalls in the first group, `hitless publish` replays the backlog as fresh](bugs/stall-in-the-first-group-replays-a-backlog.md)
- [Immediate cues keep the time at which the first rendition stopped](bugs/immediate-cues-keep-the-time-of-a-stopped-rendition.md)
- [In a dense site, faults and slow hosts freeze some viewers](bugs/dense-site-freezes-when-a-relay-fails.md)
- [In a hidden tab, a silent relay costs 3.5 to 4.5 s and a group](bugs/hidden-tab-leaves-a-silent-relay-late.md)
- [In an outage, a player with a long budget emits one group again and again](bugs/player-repeats-a-group-in-an-outage.md)
- [Keyframes that move a little raise both sources' numbers, and the next move costs a group](bugs/moved-keyframes-raise-a-pairs-numbers.md)
- [Lost packets cut a group, with no fault](bugs/lost-packets-cut-a-group.md)
- [Manual failback acts as automatic while most relays are down](bugs/manual-failback-needs-a-majority.md)
- [Many viewers leaving at once darken a site](bugs/many-viewers-leaving-darken-a-site.md)
- [Muting a publisher's page tells viewers `ended`](bugs/muted-page-ends-the-channel.md)
- [New parameter sets are overwritten with the old ones](bugs/new-parameter-sets-are-overwritten.md)
- [New viewers have no sound after a channel changes its language](bugs/new-viewers-have-no-sound-after-a-new-language.md)
- [Newcomers who wait for a seat get in as movers](bugs/waiting-newcomers-get-in-as-movers.md)
- [Nineteen tests of sessions failed together](bugs/race-in-a-test-rig-fails-nineteen-tests.md)
- [No alert when the link to a relay without an address is down](bugs/no-alert-for-a-relay-that-only-dials.md)
- [No revocation applies while the mesh file keeps changing](bugs/file-that-keeps-changing-revokes-nothing.md)
- [Old cues pass for fresh after a reconnect](bugs/old-cues-pass-for-fresh.md)
- [Old word of a backlog kept a good detour idle](bugs/old-word-of-a-backlog-keeps-a-detour-idle.md)
- [Older viewers are refused for the sake of an ingress that they never use](bugs/older-viewers-are-refused-for-an-ingress.md)
- [A name counts as one relay, and each dial looks it up](bugs/a-name-counts-as-one-relay.md)
- [On QUIC, a source's clean exit becomes a loss](bugs/clean-exit-on-quic-becomes-a-loss.md)
- [On a full port, other channels' stalls make untouched viewers skip](bugs/untouched-viewers-skip-on-a-full-port.md)
- [On many cores a crowd slips past the slow start, and overfills the port](bugs/crowd-slips-past-the-slow-start-on-many-cores.md)
- [Once the earlier source has gone, slow readers get groups up to 0.5 s over their budget](bugs/groups-over-budget-after-the-earlier-source-has-gone.md)
- [One HLS client keeps every newcomer and mover out](bugs/one-hls-client-takes-all-the-room.md)
- [One QUIC client can spend the probes that all share](bugs/one-quic-client-spends-every-probe.md)
- [One address fills the handshake queue](bugs/one-address-fills-the-handshake-queue.md)
- [One damaged fragment can exhaust a relay's memory](bugs/damaged-fragment-exhausts-memory.md)
- [One feed too many closes a gateway's link, for every channel](bugs/one-feed-too-many-closes-a-link.md)
- [One high group number crashes every edge that has a viewer of the channel](bugs/high-group-number-crashes-the-edge.md)
- [One lost keyframe also costs the group before it, picture and sound](bugs/lost-keyframe-costs-the-group-before.md)
- [One lost packet costs a stock viewer a group (fixed; two in a row still can)](bugs/one-lost-packet-costs-a-stock-viewer-a-group.md)
- [One publisher's catalogs stall other channels](bugs/catalogs-stall-other-channels.md)
- [One receiver's loss at a splice within a group misplaces a cue and the sound](bugs/loss-at-a-splice-within-a-group-misplaces-a-cue.md)
- [One relay with an old mesh file undoes a revocation for the rest](bugs/old-mesh-file-undoes-a-revocation.md)
- [One relay with old keys stops a source, or a viewer, whose own relay restarts](bugs/one-relay-with-old-keys-stops-a-client.md)
- [One relay's old line-up clears `off_air` at every relay](bugs/one-relays-file-clears-every-alarm.md)
- [One relay's wrong wall clock makes HLS players replay](bugs/wrong-wall-clock-makes-hls-players-replay.md)
- [One scrambled packet of teletext panics the publisher](bugs/scrambled-teletext-panics-the-publisher.md)
- [One session that reads nothing takes every seat](bugs/session-that-reads-nothing-takes-every-seat.md)
- [One slow batch makes a viewer's line slow for good](bugs/one-slow-batch-makes-a-line-slow-for-good.md)
- [One source at two relays passes for a pair](bugs/one-source-at-two-relays-passes-for-a-pair.md)
- [One source's unfinished frames run a relay out of memory](bugs/unfinished-frames-exhaust-memory.md)
- [One stopped track hides a live channel for five minutes](bugs/stopped-track-hides-a-live-channel.md)
- [One token keeps every other source out of a relay](bugs/one-token-keeps-other-sources-out.md)
- [One viewer at a site's ingress cancels the edges' reserve](bugs/monitor-at-an-ingress-cancels-the-reserve.md)
- [One viewer of a channel with no source holds a drain for its whole timeout](bugs/viewer-of-no-source-holds-a-drain.md)
- [One viewer's long budget keeps the other viewers dark](bugs/long-budget-keeps-other-viewers-dark.md)
- [One viewer's loop of subscribing and leaving runs a relay out of memory](bugs/subscribe-loop-exhausts-memory.md)
- [One viewer's short budget moves every viewer to a flapping or dearer source](bugs/one-short-budget-moves-every-viewer.md)
- [Opus's header is read backwards, and is needed](bugs/opus-header-is-read-backwards.md)
- [Overlaps of faults resume just after 3 s (open in part)](bugs/two-overlaps-resume-just-late.md)
- [Pings and tiny frames run a relay out of memory](bugs/pings-and-tiny-frames-run-a-relay-out-of-memory.md)
- [Playback resumes late after faults of both sources](bugs/both-sources-fail-and-playback-resumes-late.md)
- [QUIC fails where the MTU is small, or shrinks](bugs/quic-fails-on-a-small-mtu.md)
- [QUIC plays nothing behind a short queue, and is slow to recover from loss](bugs/quic-plays-nothing-behind-a-short-queue.md)
- [QUIC viewers who go silent take a relay past its memory](bugs/silent-quic-viewers-hold-memory.md)
- [RTMP senders that start a moment apart are no pair](bugs/rtmp-senders-that-start-a-moment-apart-are-no-pair.md)
- [Rare seeds with stock sources lose or repeat an event](bugs/two-rare-seeds-lose-a-caption.md)
- [Receivers that place a restart differently repeat a group](bugs/receivers-that-place-a-restart-differently-repeat-a-group.md)
- [Refused movers ask again late (partly open)](bugs/refused-movers-ask-again-late.md)
- [Refused newcomers make admitted viewers skip](bugs/refused-newcomers-make-admitted-viewers-skip.md)
- [Refused stock viewers take the memory that is kept for movers](bugs/refused-stock-viewers-take-the-movers-memory.md)
- [Relays disagree on one playlist](bugs/relays-disagree-on-a-playlist.md)
- [Relays that have renewed their certificates lose all their links at once](bugs/renewed-relays-lose-all-their-links-at-once.md)
- [Relays that play different sources of a pair answer 404 for each other's initialization segment](bugs/hls-relays-refuse-each-others-initialization-segment.md)
- [Removing a link puts viewers on the source that the operator left](bugs/removing-a-link-leaves-the-taken-source.md)
- [Reports and detours keep a gateway overloaded (fixed in part)](bugs/reports-keep-a-gateway-overloaded.md)
- [SIGTERM does nothing while a read of the mesh file hangs](bugs/sigterm-does-nothing-while-a-read-hangs.md)
- [Second copies of streams can all pass the pace at once](bugs/second-copies-of-streams-can-pass-the-pace.md)
- [Second copies pile up behind an outage, and a narrow link goes dark](bugs/second-copies-pile-up-behind-an-outage.md)
- [Segments of several groups without timestamps never play (partly open)](bugs/segments-without-timestamps-never-play.md)
- [Shaka stops for good at a long outage](bugs/shaka-stops-at-a-long-outage.md)
- [Shaka that joins in an outage never starts](bugs/shaka-that-joins-in-an-outage-never-starts.md)
- [Shaka fails to load a short playlist of parts](bugs/shaka-fails-on-a-short-playlist-of-parts.md)
- [Short bursts with rests between were called too long](bugs/bursts-with-rests-are-called-too-long.md)
- [Short groups never catch up after one is given up](bugs/short-groups-never-catch-up-after-one-is-given-up.md)
- [Single frames without timestamps are dark for up to 20 s after their source reconnects (open if it had sent only a backlog)](bugs/single-frames-are-dark-after-a-reconnect.md)
- [Single frames without timestamps that lower their rate go dark (open)](bugs/single-frames-that-lower-their-rate-go-dark.md)
- [Slow hosts change the source again and again](bugs/slow-hosts-change-the-source-again-and-again.md)
- [Small frames fill the cores and keep viewers out](bugs/small-frames-fill-the-cores-and-keep-viewers-out.md)
- [Some feeds of a full link get a third of their share](bugs/some-feeds-of-a-full-link-get-a-third-of-their-share.md)
- [Some ways of listing a token revoke nothing, and another logs it](bugs/listed-token-is-not-revoked.md)
- [Sound is dropped in silence, or takes the picture with it](bugs/sound-is-dropped-in-silence.md)
- [Sound stays ahead of its picture after a sender restarts with later timestamps](bugs/sound-misses-a-jump-after-a-pause.md)
- [Sound stops for 20 s after its source restarts its count](bugs/restarted-count-of-short-groups-is-taken-for-late.md)
- [Sound that a feed loses puts players out of lip sync for good](bugs/lost-sound-breaks-lip-sync.md)
- [Sound that is cut short and then late passes for a mute (open)](bugs/sound-that-is-cut-and-late-passes-for-a-mute.md)
- [Sound that the standby lacks stays silent after the main source returns](bugs/sound-that-the-standby-lacks-stays-silent.md)
- [Sound with no period stops with no signal (open)](bugs/sound-with-no-period-stops-with-no-signal.md)
- [Sound without timestamps that comes in batches goes dark](bugs/sound-in-batches-without-timestamps-goes-dark.md)
- [Sources behind one link that is too narrow take turns](bugs/sources-behind-one-link-that-is-too-narrow-take-turns.md)
- [State goes back at a failover or a move](bugs/state-goes-back.md)
- [State goes back at a take of a source behind a slow link](bugs/state-goes-back-at-a-take-behind-a-slow-link.md)
- [State goes back behind a slow link](bugs/state-goes-back-behind-a-slow-link.md)
- [State stays on a stalled source's old value](bugs/state-stays-on-a-stalled-source.md)
- [State that lay at a paused ingress passes for new](bugs/state-from-a-paused-ingress-passes-for-new.md)
- [Stock newcomers take the room that is kept for a neighbour's viewers](bugs/stock-newcomers-take-the-reserve.md)
- [Stock viewers are cut off without a refusal by a relay that is out of files](bugs/stock-viewers-are-cut-off-without-a-refusal.md)
- [Teletext in another alphabet is misread](bugs/teletext-in-another-alphabet-is-misread.md)
- [Teletext that comes after its group slips to the next (open)](bugs/late-teletext-slips-to-the-next-group.md)
- [Tests in real time starve on a shared host](bugs/tests-starve-on-a-shared-host.md)
- [Tests of overload hid breaches](bugs/tests-of-overload-hid-breaches.md)
- [The Go library hands over stale groups after its machine sleeps](bugs/stale-groups-after-a-viewer-sleeps.md)
- [The QUIC server does not say why a client has to wait or start again](bugs/quic-server-leaves-clients-untold.md)
- [The RTMP recipe rounds pictures' times, and groups are delivered short](bugs/encoding-again-rounds-times-and-shortens-groups.md)
- [The advice that a take gives for misaligned sources takes the channel off the air](bugs/advice-of-a-take-darkens-the-channel.md)
- [The age of a track's first single pictures leaves out the time that they cover](bugs/first-pictures-are-older-than-their-age.md)
- [The alert for low headroom is too late for a site of two or three relays](bugs/headroom-alert-is-too-late-for-a-small-site.md)
- [The backlog of a source that had become the live edge was replayed](bugs/backlog-of-a-forgiven-source-is-replayed.md)
- [The bridge is late to change after a failback](bugs/bridge-is-late-after-a-failback.md)
- [The browser library does not withdraw early frames when its relay fails](bugs/browser-library-never-withdraws-a-dead-relays-frames.md)
- [The browser library drops groups with negative timestamps, or numbers from 2^53](bugs/browsers-cannot-read-negative-timestamps.md)
- [The browser library keeps memory for each frame, until the tab crashes](bugs/browser-library-leaks-for-each-frame.md)
- [The browser library loses a channel's last group, and says `ended`](bugs/browser-loses-the-last-group-at-the-end.md)
- [The browser library never says `unauthorized` if its token expires during a pause](bugs/browser-is-not-told-of-a-refused-token.md)
- [The browser library never withdraws a copy that goes stale unread](bugs/unread-copy-is-never-withdrawn.md)
- [The browser library stays dark when nine of its ten relays are cut off](bugs/browser-misses-its-one-good-relay.md)
- [The browser library's WebSocket gets nothing more after some changes of channel](bugs/browser-websocket-dies-after-channel-changes.md)
- [The captions of a source that returns late pass for fresh (open)](bugs/captions-of-a-late-source-pass-for-fresh.md)
- [The channel `.hitless` can be published](bugs/notices-path-can-be-published.md)
- [The crowd of a site that is lost resumes late](bugs/a-lost-sites-crowd-resumes-late.md)
- [The cue track is renumbered after a pause](bugs/cue-track-is-falsely-renumbered.md)
- [The demo begins on the backup, and its first fault misses the viewers](bugs/demo-begins-on-the-backup.md)
- [The demo crashes "the viewers' relay" when it has none](bugs/demo-crashes-a-relay-with-no-viewers.md)
- [The documented copy leaves a mesh file that the service cannot read](bugs/deployment-steps-fail-with-a-strict-umask.md)
- [The events miss a quick restart and a second stall, and invent a recovery](bugs/events-miss-or-invent-changes.md)
- [The example player never starts at time 0, and dies of a long pause](bugs/example-player-never-starts-or-dies-of-a-pause.md)
- [The first HLS player of a channel with long groups is refused](bugs/first-hls-player-of-long-groups-is-refused.md)
- [The first cue of a source that is forgiven is lost](bugs/first-cue-of-a-forgiven-source-is-lost.md)
- [The first cues of a new count are lost](bugs/first-cues-of-a-new-count-are-lost.md)
- [The first stock viewer of a pair's long groups is refused with `too long`](bugs/first-stock-viewer-of-a-pairs-long-groups-is-refused.md)
- [The first viewer of a source with no period starts badly (open in part)](bugs/first-viewer-of-a-source-with-no-period.md)
- [The judge of real processes accepts late resumptions](bugs/judge-accepts-a-late-resumption.md)
- [The judge of recorded runs accepts slow failovers, and voids too much](bugs/recorded-check-accepts-slow-failovers.md)
- [The judge passes a region that a starved gateway has darkened](bugs/judge-passes-a-dark-region.md)
- [The last edge of a site refuses movers who would fit](bugs/full-site-refuses-movers-who-fit.md)
- [The last group of a standby that has left gets the wrong timescale](bugs/departed-standby-has-the-wrong-timescale.md)
- [The last groups before `Close` are lost, and it returns nil](bugs/last-groups-before-close-are-lost.md)
- [The last programme's loss holds back the next one's end](bugs/last-programmes-loss-holds-back-the-next-end.md)
- [The limits on HTTP requests held on only some versions](bugs/http-limits-differ-by-version.md)
- [The live page blames links for stalled sources, hides the ends of names, and counts HLS oddly](bugs/live-page-misleads-in-small-ways.md)
- [The live page cannot end a manual failover](bugs/page-cannot-end-a-manual-failover.md)
- [The live page keeps old answers and dead monitors, and marks no source as on the air](bugs/desk-shows-stale-answers-and-dead-monitors.md)
- [The live page leaves dead relays, links and sources out of its totals](bugs/live-page-leaves-the-dead-out-of-its-totals.md)
- [The manual's pipeline hangs after a step back, holds cues back, and misplaces them before a wrap](bugs/recipe-hangs-after-a-step-back.md)
- [The next programme's `audio` is unavailable](bugs/names-outlast-the-end.md)
- [The nginx recipe drops a player's bookmark](bugs/cache-drops-a-bookmark-with-a-minus-sign.md)
- [The one relay beyond a cut skips several short groups](bugs/far-side-of-a-cut-misses-its-first-groups.md)
- [On QUIC, a group that was reset finishes after the next](bugs/group-that-was-reset-finishes-after-the-next.md)
- [The outside check blames the relay for a late reader on QUIC](bugs/check-blames-the-relay-for-a-late-reader.md)
- [The live page is wrong in an outage of both sources](bugs/status-is-wrong-in-an-outage.md)
- [The partner of a forgiven source is taken for renumbered](bugs/partner-of-a-forgiven-source-is-taken-for-renumbered.md)
- [The picture oscillates between sources when only the standby has captions](bugs/picture-oscillates-when-only-the-standby-has-captions.md)
- [The player does not step down for a decoder that is too slow](bugs/player-stalls-on-a-slow-decoder.md)
- [The player freezes for seconds when its rendition dies](bugs/player-freezes-when-its-rendition-dies.md)
- [The player hides a missing token](bugs/player-hides-a-missing-token.md)
- [The player is dark while only its lowest rendition is dead](bugs/player-is-dark-while-a-rendition-plays.md)
- [The player says nothing if it has no relays](bugs/player-with-no-relays-says-nothing.md)
- [The player's sound or menu is wrong after a change of language](bugs/player-mistakes-a-change-of-language.md)
- [The receiver recipes lose a channel, or its sound, when the feed's streams change](bugs/receiver-loses-a-channel-when-streams-change.md)
- [The recipe for two encoders starts them up to 2 s apart](bugs/encoder-recipe-starts-a-pair-2s-apart.md)
- [The route to a damped source that is away is shown as `active`](bugs/dead-damped-route-is-shown-as-active.md)
- [The runbook's restore gives every relay one relay's own token keys](bugs/restore-spreads-one-relays-keys.md)
- [The runbook's restore puts back old certificates](bugs/restore-puts-back-old-certificates.md)
- [The simulator fails seeds that break no promise](bugs/simulator-fails-seeds-that-break-no-promise.md)
- [The simulator misplaces a source whose move begins as another ends](bugs/simulator-misplaces-a-source-that-moves-twice.md)
- [The simulator's shrinker turns one failure into another](bugs/shrinker-changes-a-failure.md)
- [The simulator's slow link holds up a catalog's end (fixed)](bugs/simulated-link-holds-up-a-catalogs-end.md)
- [The slate's group went stale after a real one that came late](bugs/slate-goes-stale-after-a-late-group.md)
- [The slate's sound went with the last live picture](bugs/slates-sound-goes-with-a-live-picture.md)
- [The source changes once too often after several faults](bugs/source-changes-once-too-often-after-faults.md)
- [The stock player's sound stays out of step after a skipped group](bugs/stock-players-sound-is-out-of-step-after-a-skip.md)
- [The survivors of half a site take too many movers, and their own viewers skip](bugs/survivors-of-half-a-site-take-too-many-movers.md)
- [The third clean finish in 40 s gives `unavailable` for ever](bugs/third-clean-finish-is-unavailable.md)
- [Three breaches on links that are too slow for the channel](bugs/slow-links-lose-more-than-they-must.md)
- [Two GStreamer encoders that start seconds apart pass for one feed](bugs/gstreamer-encoders-pass-for-one-feed.md)
- [Two cuts in a row skip several short groups](bugs/two-cuts-in-a-row-skip-short-groups.md)
- [Two edges fill a narrow link with a source each (open)](bugs/two-edges-fill-a-link-with-two-sources.md)
- [Two encoders that differ in B-frames still pass for one feed](bugs/encoders-with-unlike-b-frames-pass-for-one-feed.md)
- [Two encoders that restart within 30 s of each other leave the standby useless](bugs/encoders-that-restart-in-turn-pass-for-one-feed.md)
- [Two encoders that start seconds apart pass for one feed](bugs/encoders-that-start-apart-pass-for-one-feed.md)
- [Two equal runs of routing send different adverts](bugs/adverts-differ-between-equal-runs.md)
- [Two keyframes off the grid within a minute make both publishers exit](bugs/advert-break-stops-both-sources.md)
- [Two lost packets swap groups on QUIC](bugs/two-lost-packets-swap-groups-on-quic.md)
- [Two paths to a source date it differently, and requests spin](bugs/two-paths-to-a-source-date-it-differently.md)
- [Two rare seeds of overlapping faults (one is open)](bugs/two-rare-seeds-of-overlapping-faults.md)
- [Two receivers of a 29.97 feed number it differently](bugs/receivers-of-a-29.97-feed-number-it-differently.md)
- [Two receivers of a 29.97 feed that start a moment apart repeat a group](bugs/receivers-that-start-a-moment-apart-repeat-a-group.md)
- [Two receivers of a phone's feed number its groups differently](bugs/jittery-keyframes-are-taken-for-29.97.md)
- [A cache that ignores the query leaks a private channel](bugs/cache-leaks-a-private-channel.md)
- [An HLS player that joins just after the end gets no picture](bugs/hls-joiner-after-the-end-gets-no-picture.md)
- [The HLS index understates the bitrate after a still picture](bugs/hls-index-understates-the-bitrate.md)
- [A player of parts that changes relay can join two copies of a group](bugs/parts-of-two-copies.md)
- [A publisher's backlog makes HLS dates go back, and Shaka stops](bugs/backlog-makes-hls-dates-go-back.md)
- [Two relays answer one segment URL with different bytes](bugs/one-segment-url-has-two-sources-bytes.md)
- [Two relays that saw a source restart number its segments differently](bugs/hls-relays-number-a-restart-differently.md)
- [Undeclared video that stalls on every source never gets a signal](bugs/silent-video-gets-no-signal.md)
- [Under manual failback, a cut between two equal sites replaces the take](bugs/even-split-replaces-a-take.md)
- [Under manual failback, a failed source comes back if its own relay has a viewer](bugs/failed-source-returns-if-its-relay-has-a-viewer.md)
- [Under manual failback, a main source that starts late takes over by itself](bugs/late-main-source-takes-over-under-manual-failback.md)
- [Under manual failback, a stall of both sources can leave an edge on the standby](bugs/shared-stall-leaves-an-edge-on-the-standby.md)
- [Under manual failback, a stall of both sources replaces the take](bugs/shared-stall-replaces-a-take.md)
- [Under manual failback, a stall on one edge's links moves the whole mesh](bugs/one-edges-stall-moves-the-mesh.md)
- [Under manual failback, an edge went back by itself](bugs/manual-failover-after-a-cut-fails-back.md)
- [Under manual failback, no source can be taken while a track is silent on both](bugs/silent-track-blocks-takes.md)
- [Under manual failback, relays that wake from a pause replace the take](bugs/paused-relays-replace-a-take.md)
- [Under manual failback, status reports a failover that never was](bugs/failover-that-never-was-is-reported.md)
- [Under manual failback, viewers return by themselves to a taken source that stalled](bugs/short-stall-of-a-taken-source-fails-back.md)
- [Uneven frames of sound without timestamps hide that a standby trails (open)](bugs/uneven-sound-hides-that-a-standby-trails.md)
- [Uneven groups come over the budget once the earlier source has died](bugs/uneven-groups-are-over-the-budget-after-the-earlier-source-dies.md)
- [Uneven groups without timestamps hide that their source is late (open)](bugs/uneven-groups-without-timestamps-hide-lateness.md)
- [Upgrading an ingress breaks a channel that is numbered in milliseconds](bugs/strides-break-in-a-half-upgraded-mesh.md)
- [Video on lite-04 was dark if its payloads did not keep time as its catalog said](bugs/payloads-that-keep-no-time-darken-video.md)
- [Viewers are refused for the sake of a twin that is not there](bugs/newcomers-are-refused-for-a-twin-that-is-not-there.md)
- [Viewers are told `ended` while a source is live behind a partition](bugs/ended-while-a-source-is-live-behind-a-partition.md)
- [Viewers are told `ended`, or move late, while a source that their relay never heard of is live beyond a cut](bugs/ended-while-an-unknown-source-is-live-beyond-a-cut.md)
- [Viewers get `ended` while a source that their relay knew is live beyond a long cut](bugs/source-beyond-a-cut-is-forgotten.md)
- [Viewers get `ended` while a standby is reconnecting to a relay that restarted](bugs/ended-while-a-partner-reconnects.md)
- [Viewers get `unavailable` for `ended` when the ingress fails during `Close`](bugs/end-is-lost-with-the-ingress-during-close.md)
- [Viewers of 3 Mbit/s on a long, lossy line freeze when their relay goes silent](bugs/full-rate-viewers-freeze-at-a-move-on-a-lossy-line.md)
- [Viewers of a small site with full ports and lossy lines skip](bugs/full-ports-on-lossy-lines-skip.md)
- [Viewers pass through a third source on their way to the second](bugs/viewers-pass-through-a-third-source.md)
- [Viewers recover late behind a slow link that drops packets](bugs/slow-link-that-drops-packets.md)
- [Viewers stay at an edge whose link has slowed, and lose every other group](bugs/viewers-stay-behind-a-slow-link.md)
- [Viewers stay on a costlier source that has another clock](bugs/viewers-stay-on-a-costlier-source-with-another-clock.md)
- [Viewers stayed off a taken source for minutes](bugs/taken-source-waits-minutes-to-return.md)
- [Viewers stop the recording](bugs/viewers-stop-the-recording.md)
- [Viewers take the files that are kept for sources](bugs/viewers-take-the-files-that-are-kept-for-sources.md)
- [Viewers who left during a relay's pause keep their seats](bugs/viewers-who-left-during-a-pause-keep-their-seats.md)
- [Viewers who start in the past make the others skip](bugs/one-viewers-backlog-makes-others-skip.md)
- [When a restarted source dies again, the run before it is replayed](bugs/dead-run-is-replayed.md)
- [When the video's clock restarts alone, the sound stays apart from the picture](bugs/video-clock-restarts-alone.md)
- [While one relay is down, a source's move costs more groups and handshakes](bugs/moves-cost-more-while-a-relay-is-missing.md)
- [While one track is dead, an HLS player that changes relay freezes](bugs/hls-player-freezes-at-a-new-relay-while-a-track-is-dead.md)
- [Widening one relay's line-up entry clears `off_air` at every relay](bugs/widened-entry-clears-every-alarm.md)
- [With `finish=1`, an RTMP sender that just closes gives `unavailable`](bugs/rtmp-close-ignores-finish.md)
- [With channels of 500 kbit/s, a relay is full at 47% of its port](bugs/small-groups-fill-half-a-port.md)
- [With content steering, hls.js stops for good at a rolling restart](bugs/steered-hls-js-stops-at-a-rolling-restart.md)
- [With content steering, hls.js stops for good at an outage](bugs/steered-hls-js-stops-at-an-outage.md)
- [With groups of over 4 s, the signal comes after more than 10 s](bugs/long-groups-get-a-late-signal.md)
- [With half the viewers on poor lines, a trial of the pace builds a queue of over 100 ms](bugs/trial-of-the-pace-runs-long-past-poor-lines.md)
- [With no fault, the recipes lose a group a minute at 29.97 frames a second, and exit at 59.94](bugs/keyframes-on-the-clock-lose-groups-at-29.97.md)
- [Withheld time moves viewers who are served in time](bugs/withheld-time-moves-viewers-who-are-served-in-time.md)
- [`--keep` removes groups that have no run](bugs/keep-removes-groups-that-have-no-run.md)
- [`Publisher.Close` gives up after a second, and loses the last group](bugs/close-loses-the-last-group.md)
- [`certs --new-token-key` drops every earlier key](bugs/new-token-key-drops-earlier-keys.md)
- [A QUIC client that is sending is cut off when its NAT gives it a new address](bugs/quic-client-behind-a-rebinding-nat-is-cut-off.md)
- [`go test` passes when a run of test/promises is void](bugs/void-run-of-the-promises-passes.md)
- [`hitless certs` prints `kept` for credentials that no relay can load](bugs/certs-keeps-unusable-credentials.md)
- [`hitless certs` prints `kept`, and erases a key from a relay's file](bugs/certs-erases-a-relays-own-keys.md)
- [`hitless certs` says "kept" of files that it has changed](bugs/certs-says-kept-of-files-that-it-changed.md)
- [`hitless check --strict` passes a mesh that is too wide for a route](bugs/check-passes-a-mesh-too-wide-for-a-route.md)
- [`hitless check` passes a file that leaves out what only the operator knows](bugs/check-passes-a-file-that-leaves-facts-out.md)
- [`hitless init` overwrites a running relay's credentials](bugs/init-overwrites-a-relays-credentials.md)
- [`hitless mend` takes the stamp of a 192-byte packet for its start](bugs/mend-takes-a-stamp-for-a-packet.md)
- [`hitless publish` advises `--group 501ms`, which loses pictures](bugs/advised-group-length-loses-pictures.md)
- [`hitless status MATCH --json` exits with 0 when nothing matches](bugs/status-json-hides-no-match.md)
- [`hitless status` shows no risk for a standby that has sent nothing](bugs/status-shows-no-risk-for-a-standby-with-no-input.md)
- [`hitless status` shows no risk for a standby that is 2 to 3.5 s late](bugs/status-misses-a-standby-that-is-seconds-late.md)
- [Two sounds with one label change places when their sender reconnects](bugs/sounds-with-one-label-swap-at-a-reconnect.md)
- [MPEG-TS out takes every destination for a decoder that keeps up](bugs/mpegts-out-loses-what-it-was-given.md)
- [A late recorder's copy replaces a listed segment](bugs/late-copy-replaces-a-recorded-segment.md)
- [One recorder's wrong clock spoils a shared recording](bugs/recorder-wrong-clock.md)
- [`revoked-relays` does nothing to a relay that has its own entry](bugs/revoked-relay-with-its-own-entry-stays.md)
- [ffmpeg gets a recording's sound years out](bugs/ffmpeg-gets-recorded-sound-years-out.md)
- [hls.js gives up at a relay that lists an outage which it did not see](bugs/relay-lists-an-unseen-outage-slowly.md)
- [hls.js is silent if the main sound is MP2 and another language is AAC](bugs/hls-js-is-silent-beside-another-language-in-aac.md)
- [hls.js loses subtitles that come in parts](bugs/hls-js-loses-subtitles-in-parts.md)
- [hls.js never reaches the end of a programme in parts](bugs/hls-js-never-ends-a-programme-in-parts.md)
- [hls.js plays a quarter of a channel whose sound is MP2, in parts](bugs/hls-js-plays-a-quarter-of-mp2-in-parts.md)
- [hls.js stops at a gap in a recording](bugs/hls-js-stops-at-a-gap-in-a-recording.md)
- [`hitless watch` records one language, and says nothing](bugs/watch-records-one-language.md)
- [`hitless watch --track` writes text into its pipe if a named track is missing at the start](bugs/watch-writes-text-for-a-missing-track.md)
- [`hitless watch` leaves sound out in silence, or waits for ever for cues](bugs/watch-leaves-sound-out-in-silence.md)
- [`off_air` clears at each restart of a source that never makes a group](bugs/restarting-source-clears-off-air.md)
- [`off_air` clears while a listed channel is still dark](bugs/off-air-clears-while-a-listed-channel-is-dark.md)
- [`prefer` is ignored while the taken source is dead](bugs/prefer-is-ignored-while-the-taken-source-is-dead.md)
- [`token --stream-key` makes the key file unreadable](bugs/stream-key-spoils-the-file.md)
- [`unavailable` came just before the group that followed a shed one](bugs/unavailable-just-before-the-group-after-a-shed-one.md)
- [`unavailable` comes twice, with nothing between](bugs/unavailable-comes-twice.md)
- [ffmpeg loses its sound at a relay that missed a restart](bugs/ffmpeg-loses-its-sound-at-a-relay-that-missed-a-restart.md)
- [hls.js shows nothing of a channel whose only sound is AC-3](bugs/hls-js-shows-nothing-of-a-channel-with-only-ac-3.md)
- [hls.js stops at a failover from AAC to Opus](bugs/hls-js-stops-at-a-new-sound-codec.md)
- [hls.js stops at a relay that has only seen a standby without sound](bugs/hls-player-loses-a-track-that-the-standby-lacks.md)
- [hls.js stops at a relay that missed a restart, if the source had run for hours](bugs/hls-js-stops-at-a-leap-after-hours-on-air.md)
- [hls.js stops when a source returns with slightly shorter groups](bugs/hls-js-stops-at-slightly-shorter-groups.md)
- [hls.js stops when it moves to a relay that once played the standby](bugs/hls-js-stops-at-a-relay-that-once-played-the-standby.md)
- [hls.js that joins near a gap never starts](bugs/hls-js-that-joins-near-a-gap-never-starts.md)
- [hls.js with no steering gives up when its relay restarts](bugs/hls-js-gives-up-at-a-refused-connection.md)
- [nginx answers with another source's picture, or another player's index](bugs/nginx-answers-with-another-requests-file.md)
