# Were the checks eased?

## Since 6aee4f1b

A model that wrote none of the changes read the diff of every older test, rig and model, and tried the old limits on the new code. No older scenario changed. Checks not listed here are as strict or stricter, or only follow a new signature.

### Lost or eased without need, and put back

| Check | Change | Now |
|---|---|---|
| The browser library's eight tests of repeats | New tests overwrote their file. | They pass unchanged, in `web/test/repeats.test.ts`. |
| `TestASourceThatIsSilentForAThirdOfASecondKeepsItsGroup` | Replaced by a test that allows the cut, though [the bug](bugs/brief-silence-cuts-a-group.md) is open. | Both stay, and this one is marked. |
| `TestACacheThatWaitsOutlivesEarlierConnectionsThatDoTheSame` | Its cache was listed, and its mark came off. | Both stay. The unlisted cache's is marked. |
| `TestSessionsThatKeepComingAndReadNothingKeepNobodyOut` | Its newcomer moved to another address, and its mark came off. | Both stay. The one at the same address is marked. |
| P4 in `TestHLSPlayersNeedNoEgress/crash` | 75 breaches, for 60. | 60. The run has 57. |

### Still looser

| Check | Change | Why |
|---|---|---|
| `TestHLSPlayersNeedNoEgress/crash` | It allows 330 breaches of P2, for 250, and 150 viewers who skip, for 100. The run has 328 and 128. It now also demands 13,500 groups, where 12,956 came. | More players are admitted than one edge carries. This seed is worse than it was. Over six seeds, its author counted 3,210 skipped groups, against 3,247. |
| `TestAPauseInASiteOfThreeFillsTheOtherPorts` | 47 must be seated, for 48, so the run is a little milder. The bounds on harm stand. | The reserves leave room for 47. The last got in only ahead of a report. |
| `TestStolenTimeCostsSeatsOnlyOnceSendsAreHeldUp`, and the test of withheld cores | Stolen time alone had to cost seats. Now it must not, until packets drop or a queue forms. | The rule was reversed on purpose: time that delays nothing moves nobody. |
| `TestItClosesOnlyIfNobodyInACrowdIsAnsweredInTime` | Nobody dials while answers take 300 ms. The old story fails. | A short queue now limits a rush of handshakes, which `TestAShortQueueLimitsARushOfHandshakesAndNothingElse` demands. |
| The valve's test of a pause | It had to open within 0.6 s. Now that counts from its first group, or it has 3.1 s in an outage. | A relay that wakes has nothing to give until its links bring groups. |
| `TestTheCoreIsToldOfAShortBudgetOnlyIfNoViewerHasALongerOne` | A joiner's first request brings 4 s of the past, and not its whole budget. | That past [filled narrow links](bugs/long-budgets-lose-fresh-groups.md). With numbers that rise in steps, such a joiner at a cold edge can now wait for the next group, which `test/feeds/open_joiners_test.go` shows. |
| Loops of HLS requests | At most 10 of 1,000 answers could count as load. `TestOneClientKeepsNoPlayerOut` lets a looping client cost a tenth of the newcomers, and more if it holds seats. | The old tests read a stub's counts. This one has real admission, and covers segments and reconnections, which were marked. |
| `TestAFragmentThatEndsAtAFirstSceneCutIsNoWholeGroup`, which was marked | Deleted, though its story ends as before. | A lone source's short group is now whole by definition, if its input shows no loss. Beside a partner the fuller copy is demanded. |
| The drill's judge of HLS playback | A segment that comes after its viewer's stay has ended is not taken for silence. | Deliveries are recorded only during the stay, so that was a false skip. Silence within the stay is still caught, as a planted case shows. |
| `TestTracksStayInStepAtASourceThatSendsThemOtherwiseApart`, which is itself new | Sound that stops trailing at a step back may be out of step for four groups, for three. | A later fix costs that. The bound had been widened for every case, and the others have their own again. |
| Two new tests of dating an unlocked group by its arrival | Deleted with that change. | It made movers skip. [The repeat of 0.2 s](bugs/hls-player-gets-pictures-again-after-its-relay-restarts.md) that it was for is open, with no marked test. |
| `TestKeepBoundsTheStore` | Nine files that are no groups, for eight. | The store has one more fixed file. |
| Tests of deafness, and of a port that overflows | Deleted. | Their mechanisms are gone. `internal/core/room/packets_test.go` tests what replaced them. |

The drills' model of tuned hls.js now waits longer after a run of timeouts, and goes on asking at its last pathway. So does the preset, with the same numbers, and the untuned model is as it was. So a tuned audience's recovery is owed partly to the preset.
No test runs the model beside the real player through a pause of a whole site.

`TestPlaybin3HasTheSoundOfAnOutputThatRestarts` is marked as one that may pass, since it depends on GStreamer's version. `TestARecorderThatStartsBeforeItsVolumeIsMountedSavesThere` is skipped where it can't have a mount namespace.

## Since 2bde6d45

A model that wrote none of the changes read the diff of every older test, judge and rig, and tried old limits on today's code. No scenario file changed. Checks not listed here are as strict or stricter, or only follow a new signature.

### Eased without need, and put back

| Check | Change | Now |
|---|---|---|
| `TestAnEncoderThatRestartsGoesOnFromTheSlateAtAnyPhase` | It played 12 s after the restart, for 10 s. | 10 s, which passed four runs of four. |
| P2's clock in the drill's judge | Groups of 3 s or more had a group plus 1 s, even after a fault so late in the group that 3 s could be met. | Both limits apply, each where a perfect mesh could meet it. 600 stretched seeds pass. |
| `TestAGroupIsOwedWhenItsViewerNeedsIt` | Its library from the tail of a burst was deleted with the cases of older libraries. | It is back. |

### Looser

| Check | Change | Verdict |
|---|---|---|
| Two cases of `TestSavedScenarios` | Each is marked `Sometimes`, for one breach. Both fail today. | **No ruling requires it.** The bugs are [old and open](bugs/two-saved-scenarios-fail-on-some-seeds.md), and the marks are narrow. But these cases no longer guard against that one skip. |
| `TestNoPlayerOfPartsFreezesAtABusyEdge` | It is marked `Sometimes`, for one freeze. | **No ruling requires it: a test that failed was eased, and the system was not fixed.** The mark is no wider than its bug. By its author's count that struck 2 seeds of 72 before, and now strikes 3, this test's among them. |
| `TestAStockViewersSecondCopyIsConfirmedThough…` | It lost its bound of 1 s on the first lateness, which is now 1.03 s. | It follows the ruling that a stock viewer's group is confirmed. **The cost is P2 on that line**, and the lateness has no bound now. |
| `TestDoubtAboutAgeIsHeldBackFromEveryBudget` | Its tight viewer has 2.6 s. With the old 2.5 s it gets nothing. | It follows the ruling that a short budget allows for the whole skew. |
| `TestAWindowSlidesAndNeverChangesWhatItListed` | A window may stand still for 32 s and two groups, for 10 s and two. The old limit fails. | It follows the ruling that a recording takes nothing back and has every group within its budget. |
| `TestAFailoverCostsNobodyItsMargin`, `TestViewersWithSoundKeepTheirMargin` | Lateness is judged after a library's hold of 900 ms, for the relay's 750 ms. Both fail on raw arrivals. | Looser by 150 ms, since [the relay's hold is gone](older-builds.md). The hold is the test's own model of the library. |
| The tests of held ends, of stated paces, of sources with no process, and of mesh protocol 6 | Deleted, or moved to the one hold that is left. `TestAMoverWhoseGroupWentAheadIsNotPutLast` has no successor. | Their mechanisms were deleted. |
| The simulator's age of a slate's group | The viewer's budget, where that is over 4 s. | It is P3's own limit. With budgets of 16 s, the old one fails 5 seeds of 60, and the new one none. |
| The simulator's flow of groups | Groups of 3 s or more have a group plus 1 s. | P2's figures are for groups of 2 s. The manual states no figure for longer ones. |
| The simulator's lossy links | They flag their loss from the first report, where a real link must first measure it. | `TestLostPacketsCutNoGroup` lost its mark with that help, so it says nothing of the measure. |
| `TestAnOutputThatIsHeldUpGoesOnWithItsUsualDelay` | It may lose the stall plus 1 s, in parts of groups, and its PCR may leap once. It could lose 6 s in 6 s, in whole groups. | Looser there, by a change of design. It gained bounds on delay and damage, and three stalls. |
| `test/recorded` | A library with one relay is owed nothing while that is out of reach. A sender on SRT counts only once it has connected again after its feed stops. The 17 new rules need no plant. | The older modes have no such library. The judge as a whole is much stricter, since it excuses nothing. |

### New tests that were eased after they landed

| Check | Change | Verdict |
|---|---|---|
| `TestAChangeOfTheSoundsFormatLateInAGroupLosesNothing` | Changes come 30 s apart and late in a group. They came at any time. | Lighter, since its fix was partly taken back. The other changes are an open bug again. |
| `TestAfterARollingRestartEachSourceGoesHomeUnnoticed`, and the policy's tests of going home | The first is marked, and has one seed for two. The others are deleted. | Going home was undone. Harm to viewers still fails the first. |
| `TestItOpensOnlyOnProofWhileClientsKeepDialling` | 20 handshakes in 1.5 s, for 110 in 10 s. | Looser, since silence alone no longer counts as a jam. The old limit was not tried. |

### Other expectations that changed

| Check | Verdict |
|---|---|
| `TestAFewStockViewersDoNotWaitOutABurstThatHasGrown` | As strict, under a harder fault: 32% of the CPU, for 62%. The old fault has a test of its own, which allows no harm. |
| `TestMadeUpPeriodsTakeNoEditionFromOtherPlayers`, "the picture moves within a group", and the recorder's full store and missing sound | Each demanded a refusal, loss or gap that was the bug. They, or a successor, now demand none. |
| The tests of a source that is restarted quickly | Only a source with a made-up name is now replaced. One with its own name leaves the channel `unavailable`, since a false `ended` is worse than none. |
| `TestOnlyANarrowLineIsSentModestGroupsInBatches` | As strict: 2 to 4 writes for 3 to 5, as the end is no write of its own. |

### The thirteen checks that had been eased before

| Check | State |
|---|---|
| `isLateBehindATwin`; the skip for Shaka in `TestDrillSteersHLSViewersFromARelayThatCrashes`; the excuse in `mid-group` | Restored: all three are deleted. |
| `TestPlayersOfPartsLoseNothingAtARelayThatIsCutOff` | Restored: marked, and bounded at 18 freezes. |
| `voidAfter` | Restored: only a stall near each wrong group voids it. |
| `soundIsLateBeyondACut` and `stockResumesLate` | Restored: every finding must match, within 0.5 s and 1 s. |
| `TestAStreamOnALossyLineSkipsNothingAtAStallLateInAGroup` | Restored: its mark is off. |
| Seed 901 of a full core | Restored, as a test that allows no breach and ten skips. It passes today with no known cure, so its mark is `Sometimes`. |
| The tests of names, and `TestQUICViewersWhoWaitForTheCoresHoldUpNoOthers` | **Partly.** The second is back. The first crash Go's runtime under the race detector, so they run there only as `scripts/test race_names`, and not in CI. |
| `TestATakenSourceWhoseEncoderRestartsWithItsPartnersHasNoHole` | **Partly.** It allows no repeat, but now states `encoders: separate`. Under default settings pictures still repeat, and its twin's mark bounds that. |
| The tiny port of `TestHLSPlayersNeedNoEgress` | **Partly.** All harm is bounded, but it allows 12 stale groups and has 11. That bound was first 6, and was raised to let a change in. |
| `misdated` and `findLate` | **Partly.** Only a hiccup's length voids a breach. A clockless source's short budget is a known bug, which skips the run, never covers P1 or P3, and has no bound. |
| The three bounds of full sites | **Partly.** The site of three seats everybody again. Half a site's pause allows 200 breaches and has 179: it was back at 150, and was raised to let a change in. The overfull restart still allows 140, and has 102. |

Every mark in the world's `sweep` is still a `Sometimes`. Recovery from overload now allows 25 breaches for 100, and the crash with no `egress` 250 for 600.

### Two plants that were missed

Both plants were at fault, and no rule changed. That of `hls` went to an MPEG-TS output, which has no playlist. That of `slate-gap` struck an outage at 16 s, before the slate had run for the 6 s that the rule asks. All 62 are caught again.

## Since c47ae07b

A model that wrote none of the changes read every test, judge, scenario and rig that has changed or gone, and each new mark. Those not listed here are as strict or stricter.

### Eased without cause, and made strict again

| Check | Change | Now |
|---|---|---|
| The rig of package `client` | Every viewer asked for its groups at once, so no test there judged P2 or P3 at the default age. | `held_promises_test.go` judges both at the default age. |
| The drill's lateness | A stall of the load while a group was only being held set its lateness aside. | Only a stall before its arrival does. |

### Eased, with a cost to users

| Check | Change | Verdict |
|---|---|---|
| `TestOnlyAGroupThatLostPicturesIsDropped`, `TestAReceiverDropsTheGroupsThatItsFeedDamaged` | Their losses are now marked, or the rate is declared. Without that, five of the first test's losses pass for whole. | It follows the rule that only proof drops the last copy. That goes beyond a group's end: outside H.264, an unmarked gap in its middle is published too. |
| `TestReceiversAgreeAfterASplice` and two like it | The receiver that starts later is told of its partner's numbers. Without that it counts one lower after four of the six splices. | A cost of losing no picture at a splice, since numbers then drift from times. `test/feeds` still demands that one beyond a cut joins its partner. |
| `TestTheFirstGroupAfterASpliceBackwardsIsSentAsItIsMade` | It bounded a group's start at 0.1 s. Its successor bounds the end, and demands every picture. | Stricter for whole groups. Early frames are now held for up to 0.84 s there. |
| `TestATakenSourceThatKeepsStallingDoesNotOscillate` | A taken source that stalled every 18 s stayed off the air. Viewers now return to it each time, and only one that fails within 7 s is held off. | It follows the rule that a taken source which works is served. |
| `TestAFailoverBetweenEncodersThatShareNoClockSkipsNothing` | Deleted, with its mark. | No picture may come twice, so such a failover may skip. `two_encoders_test.go` bounds that. |
| The player's tests | The delay is 3.9 s. A group that outlasts the buffer is tested early, before the delay has grown. | It follows the fixed age. Failovers of 1.75 s must now be hidden, up from 0.9 s. |
| Crowds in virtual time | Their library viewers all hold their own groups. | No crowd tests the relay's hold for libraries of c47ae07b. The cursor's sweep and the test of two releases do. |

### Changed, and as strict

| Check | Verdict |
|---|---|
| Freezes, skips and promises under the fixed age | Still judged at the application, and lateness at arrival. As before, the first group does not set the judge's player's clock. A player whose clock it does set gains nothing from the hold. |
| Seconds in which a host withheld a third of the cores | The limit of 2% stands, harm that is set aside makes a run inconclusive, and raw counts are printed. The brake on dials acts only after a stall, and excuses nothing. |
| The stock viewer's wait for its readers | It excuses no group. A late one is still judged by its age, and in the order of its own connection. |
| `scripts/test` | It has every earlier stage, with the same skips. A stage with no verdict fails the run, and so did a planted failure. |
| Tests of mesh protocol 5, and of a mover's stated pace | Each deleted one needed that protocol, or a statement that libraries no longer make. |
| The three tests of a false `ended` | Each demanded what no relay could know, and now supplies the fact: a process, or a group's number. A stock viewer that names no group can still get an earlier programme's end. |
| The retired key's test | It now follows the runbook, and also demands that the source is closed. |
| `TestAChannelEndsWhileARelayThatDrainedIsAway`, `TestAListedPairEndsWithinTwoSeconds…` | A false `ended` is worse than none. The first is kept for a listed channel, and the second begins after a relay's first 45 s, with the same limits. |
| `TestASegmentsURLHasTheSameBytesAtEveryRelay` | It asks five relays for every URL that any leads to. The fixture follows one redirect, as players do. |
| Slow lines | The judge now counts their groups. One case demanded the impossible of a stock viewer, and now demands no stale group, beside two new ones that demand 90. |
| Events | `renumbered` is now a breach, numbers must rise, and the excuse for overtaken captions is gone. |
| `TestViewersDoNotFailBackToAnotherFeed` | It is kept for sources of one cost. From a costlier one they must now return. |
| The rig of package `core` | A story's repeated reconnections are one process, and so start no contest. `shared_name_test.go` has the rivals. |
| The simulator's finale | Other channels' finishes get 20 ms to leave an ingress that may then crash. No relay could know of them otherwise, and every viewer must still be told. |
| New marks in the simulator | Each of the four fails in the same way on c47ae07b. |

### From 42443346 to 1c82da45

Another model, which wrote none of these changes, read them and the judge's change in 1fc7bcc5. It ran nothing.

| Check | Verdict |
|---|---|
| The drill's lateness during a hold | Sound. Only a stall before the arrival sets lateness aside, and a freeze still needs a stall long enough to explain it. The window now opens before an early group's arrival, as it did before groups were held. |
| `requireHeld` skips a void run | It follows the rule for void runs: a failed drill still fails, and so does any other reason to be void. It also skips a run whose only harm was set aside. `TestDrills` and `TestDrillsWithHLSViewers` run all of its scenarios in virtual time, and allow no skip. They don't check a hit's class, the routes before the fault or a drill in separate parts, so a void run leaves those unchecked. |
| The mark on `TestDrillSteersHLSViewersFromARelayThatCrashes` | **Eased, for a listed bug, and wider than it.** It reads only the first row of P2's breaches, and that row's first viewer. Once Shaka skips, it hides harm to other viewers, a freeze in hls.js and any `FAILED` line. Its twin in one site bounds the harm, on one seed. |
| The mark on the last step of `page-outage.test.ts` | **Eased, for a listed bug, and wider than it.** The bug gives a count of 2, but the mark accepts any, even 0. The test should demand 1 or 2 outside the mark. |
| The mark on two tracks at 200 ms | Eased, for a listed bug that c47ae07b has too. Seeds and load are the same. P1 must hold, and the first row may have nine stale groups, the first under 4.2 s old. The ages of the others are not bounded. |
| The mark on `TestATakenSourceWhoseEncoderRestartsWithItsPartnersHasNoHole` | **Widened, for a listed bug, and wider than it.** The known repeat is of 0.6 s at most, but any length matches. A hole in the same run is hidden too, as it was before. |
| The count of pictures in `unsteady_test.go` | Stricter. It counts each group's pictures where it assumed them, and a break may lose none, down from two groups. |
| `in_hands` in `scripts/test` | As strict. Each listed name goes to one hand, which runs it in every package. A failed listing or hand fails the stage. The list is made without `-race`, so it would miss a test built only with that tag. There is none. |
| `TestTwoOverfullPathsDoNotTakeTurns`, `TestCloseFinishesACopyWhoseRelayStaysPaused` | One lost its mark, and the other only gained a lock. |

The first two of those marks were narrowed afterwards, as advised, by their author.

`justResumed` keeps a group for 55 ms, and only a frame after 220 ms of silence or after a new request renews that. So a dead route can't, and `nearlyStale` comes first.
It does come before `longestWait`. A relay that only runs for under 55 ms at a time, over 220 ms apart, could therefore keep a trickling route until 430 ms before the budget. That was not tried.
`keepsAnswering` only puts off leaving early. An unusable route skips it, and a rival's whole group still wins after the usual grace.

### Since a710b8a2

Another model, which wrote none of these changes, read the diff of every older test, scenario, rig and judge, and those of the new ones that were changed after a run. It ran only the first row's test.

| Check | Change | Verdict |
|---|---|---|
| `TestADrainingRelayLetsInOnlyANamedSourceThatAsksAgain` | A further copy (`yield=1`) had to be refused. Now only one that also says `leaving=1`. | **Looser, by a change of design.** The old line fails. It demanded what [left one side of a cut dark](bugs/draining-relay-refuses-a-source-with-nowhere-else.md#beyond-a-cut), and three new tests in `client/last_resort_test.go` demand whole groups on both sides, with few connections. Nothing tests a publisher of c47ae07b there, which leaves and returns every 7 s. |
| The rule `mid-group` in `test/recorded/check.py` | It excuses any cut of the slate's early frames, and cites the manual. | **Looser.** The manual's line was written after the excuse. The case is an exception to P5, and is now a known issue. Each such cut is still printed. |
| `scale/region-hls.yaml` | 11 kbit/s and 20 frames a group, for 20 kbit/s and 60, after a run that collapsed. | **Lighter, with cause.** The old one asked for [114% of the ports](region.md#runs), and the collapse has its own fix and test. Groups now have the bytes of `region.yaml`'s, but a third of the frames, so a pass says less about CPU. |
| `bench/stalled-load`, `scale/stalled-load.yaml` | 1,340 viewers on one core, for 25,000. No aligned channels. Stops of 70 ms for 20 s, for 150 ms for 4 s. | **Another measurement.** It has no verdict to ease. The stall is longer and the stops are shorter, and no rig now stalls a load in a burst. [The earlier figures](stalled-load.md) need the script of a710b8a2. |
| `hls-model.test.ts` | Two allowances and one reason to skip are gone. A player and its model that begin over 0.4 s apart join again, up to four times. | Stricter. The slack is the same, skips are no longer rounded, and the retry comes before any fault or verdict. |
| `players_linux_test.go` | Both requests are now allowed, and only one is a player's. | Stricter: an allowed request that plays nothing must not pass the queue either. A refused one is no longer tried. |
| `TestStolenTimeCostsSeatsBeforeABurstIsLate`, in ce64261b | A slow host must keep 70 seats, up from 0. | Stricter. The upper bound of 140 stands. |
| `TestViewersOnQUICFillLessOfTheCores` | It expects 52%, for 45%. | As strict: the tolerance is the same. A new drill fills such a core, and allows no harm. |
| `TestLosingLongRunsAddsNoRecordForEachPacket` | Its client earns the window over 20 ms. | As strict. It still demands 1,500 lost packets, and the same bound on records. |
| `transmux/lastpicture_test.go` | The feed comes at its own pace, in virtual time, and also without sound. | As strict for a live feed, and one case more. The group is due at the same unit. |
| `TestNoPlayerOfPartsFreezesInARush` | Its mark and its 20 freezes are gone. Seeds 0 to 2, for seed 1. | Stricter. |
| `TestARealFailureIsStillMetAfterAFalseAlarm` | It no longer runs for four minutes. | Stricter. |
| `TestHalfASitesPauseLeavesTheOtherHalfPlaying` | Viewers of healthy relays may skip nothing, down from 20 groups. | Stricter. Its mark stays for the movers. The bound of 250 breaches is unchanged, and [within the noise between builds](bugs/survivors-of-half-a-site-take-too-many-movers.md). |
| `world/hls_test.go`, `recent_groups_test.go`, `record/clock_test.go`, `transmux/quirks_test.go`, `feeds/fragments_test.go` | Six marks and three allowances of harm are gone, on the same seeds. | Stricter. |
| `line_test.go`, `haste_test.go`, `excess_test.go`, `room/backlog_test.go`, `steered_outage_test.go`, `hls/track_test.go`, `send/neighbours_test.go` | More cases or demands, beside the old ones. | Stricter. |
| `TestCatalogTextStaysText` | Five lines, for six. | As strict. A tag has gone, and the count is exact. |
| The drill's judge | A breach of order says where the two groups ended. | As strict. Only the message changed. |
| The drill's load | It puts off collections while it is held up, and its viewers' timers [wait behind what has been read](load-cost.md). | It excuses nothing. Its viewers are slower to leave a relay while their own process is behind. |
| `bench/machines`, `bench/figures` | A process for each core, and audiences. A new part. | The same viewers and judge. |
| `bench/ingest` | A refused feed no longer fails the run. Costs are for each feed that was taken. | It follows the ingest's refusals, and prints their number. Compare runs by the feeds taken. |
| The world's tunnel | Its outward queue can be set. | As strict. The older tests keep 20 ms. |
| Tests and rigs of `grouping`, `record`, `transmux`, `feeds`, `hls`, `site`, `quic/server`, `quicmux` and `client/storage_test.go` | New arguments, and options that are off for the old tests. | As strict. |
| New marks: `TestAShortBudgetAtAColdEdgeKeepsASourceThatJustMeetsIt`, `TestTheSoundOfASlateThatIsRunningNeverGoesWithALivePicture`, `TestStockViewersOutlastTheEmptyingOfASlowRelay` | All three tests are new, and their bugs are listed. | No older test gained a mark. The last bounds its harm. The first two match their message, and bound nothing. |
| New and marked: `TestHLSPlayersNeedNoEgress` | Its case of a crash is bounded. Its tiny port accepts any harm but to P1 and P5. | **Wider than its bug**, which is listed as freezes, skips, P2 and P4. |
| New: `TestPlayersOfPartsLoseNothingAtARelayThatIsCutOff` | It demands no breach or skip, and leaves freezes out. | **It has no mark and no bound for them**, though they are a listed bug, so more freezes would pass. |

## Before c47ae07b

A model that wrote none of the changes read every test, judge and scenario that changed between dcde4000 and c47ae07b, and the excuses of the drill's judge.

### Tests whose expectation changed

| Test | Change | Verdict |
|---|---|---|
| `TestInputThatCannotWorkNamesTheOptionToChange` | Its wandering keyframes were replaced, since a feed that starts well no longer ends the command. | The old input is back, in a test that demands the same advice in the log. |
| `TestAPairKeepsOneCountThroughRandomStepsAndRestarts` | 11 seeds pass by an allowance for a sender that resumes where it stopped. | Right in kind, since such a sender is late. But it held from the story's start, and borrowed the publisher's own threshold. It now begins at the restart and has its own number. All 2,500 runs pass. |
| `TestAPlayerGoesOnThroughANewCountOrPeriodAtEveryRelayThatSawIt` | After groups halve, an old player's playlist may be 1 s further behind. | A recorded cost of keeping its segments' length. The comparison is still exact. |
| `TestManualFailbackWaitsForTheOperator`, the tests of splits, `TestPublishAndWatchOutliveTheirRelaysAndEndCleanly` | One edge's failover no longer binds the mesh, and one missing relay holds back `ended`. | They follow changes of design, and are as exact as before. |
| `TestAReceiverThatStartsCutOffCountsTheWrapsOnceItIsLinked` | It started both sources at once, and failed whenever the one with no wrap began its count first, since the older count now wins. | The source that has counted the wrap now starts first, as it must have. The demands are the same. The model that read these tests made this change itself. |
| Tests of mesh protocol 4 | Deleted, or moved to protocol 5. | That protocol is gone. |

The rest are as strict or stricter. The eight drills that were held only to the promises now also have a bound on their freezes and hits, and may skip nothing.

### The judge's excuses

Each of the first nine was switched off in turn, over 1,500 crowded and 1,500 narrow seeds of the simulator.

| Excuse | Seeds that need it | Verdict |
|---|---|---|
| `awaitedAt` | 0 | Sound. It only says which group is the one that a failover may skip. |
| `finish` | 0 | Sound. It uses when a group really ended. |
| `passable` | 0 | Sound. No mesh keeps up on a link with under three quarters of the bitrate. |
| `connected` | 0 | Sound. P2 needs a path. |
| `usable` | 0 | Sound. A source with another count cannot follow. |
| `yieldsToDeath` | 0 | Sound. A longer link is no death, and the death's own clock runs. |
| A fresh pace after an excused group | 0 | Sound. |
| A third change of source | 0 | Lenient by one for a viewer whose first source was the right one. |
| A group is owed only if its path was up when it began | 1 | Lenient by up to a group after a heal or a start. |
| `stranded`, `cutShort` | Read only | They excuse a stock viewer whose one relay is dead. `cutShort` forgives a whole burst. |

### Tries at the remaining gaps

| Gap | Try | Result |
|---|---|---|
| No taken source is demanded during a slow link, a starved relay or a drain | Switched off, over 400 seeds with `-takes` | All pass. It stays: a taken source must still fail over from a path that is too slow, and the judge has no rule for when that is. |
| A third change of source | A limit of two, on the same seeds | All pass. Not adopted, since it was not run on whole relays. |
| No group is owed that began before a heal | Owed from its end, on the same seeds | The same. |
| A marked test that may pass | `scripts/test` now names each that did | Ten in one run and eleven in another. |
| A relay that exited with 1 as it started | 500 starts and kills on the same ports, on busy cores | None exited. The drill and the test meshes keep the log of one that does. |

### Later tries

| Gap | Change | Result |
|---|---|---|
| A third change of source | Tried: only a viewer's first run of changes at a relay may have three. | Not kept. With three sources and two drains, three changes are right (`TestThreeSourcesSettleAfterTwoDrains`). |
| A group that began soon after a heal | It is owed if its source and path worked throughout it, and for 3 s before its end. | Its lateness still doesn't count: in `faults/source-pairs`, such a first group after an outage came 469 ms late. The same seeds fail as before, of 1,000 each that were plain, `-crowded`, `-narrow`, `-lossy` and `-takes -lineup`: none, none, 3, 5 and none. |
| Viewers under `failback: manual` | `TestViewersStayOnTheStandbyUnderManualFailback` gives random meshes one death, and demands that nobody goes back. | It holds in the stories of 2,100 seeds. With any kind of fault, 11 of 2,000 went back. Seven of those were a move, a drain or a new price, which are no failovers. The others were a one-way cut that left a dearer path, the edge's own pause, a link of half the bitrate and a source that left out a track for 0.7 s. They have since been [traced](bugs/manual-failover-after-a-cut-fails-back.md). |
| The HLS auditor accepts any end that has a successor | It accepts one only after a new count. | All pass, but for the test of a source that sends nonsense, whose groups change their length. That one keeps the old rule. |
| `cutShort` forgives a whole burst | Tried: no time for the port. | Not kept. It owed a stock viewer a group that was still in its dead relay's port, and P2 binds only while that relay lives. |

## A site of three

`TestAPauseInASiteOfThreeFillsTheOtherPorts` demanded that all 48 viewers play. Since [one test of admission](one-test.md) they are at the site's very limit, so it now lets one be refused.
Everybody who was seated must still play at the end. The bounds on harm are the same, and a second seed seats all 48. [settling.md](settling.md) has the counts, and a stricter form that failed.

## With one test of admission

| Check | What became of it |
|---|---|
| `TestAPortOfFifteenMegabitsIsBelieved` | Its mark is off. The port is [taken for 15.7 Mbit/s](mixed-lines.md#few-viewers-probes), and not 24.8. The old limit of 15 needed a third and a fourth viewer's probes, and those no longer fit. So it allows 5% more, and three viewers in place of four. |
| `TestHalfASitesPauseLeavesTheOtherHalfPlaying` | It allows 250 breaches of P2, not 150, and demands that three quarters play, not half. A mover who is let in late counts there, and one who is kept dark does not. So it also bounds both together, at 31% of the viewers. It was 35% before. |
| `TestAFullSiteTakesItsStockViewersBack` | It filled a pair to its limit, which was 78 viewers and is 71. That keeps its bounds, and 78 is back as a case of its own, with wider ones. Its harm was 76 to 105 breaches, where the old bound was 100. |
| A slow host's excess of 0.84, and its test with drops | They can't return: stolen time that slowed nothing [emptied sound relays](settling.md). `TestStolenTimeCostsSeatsBeforeABurstIsLate` has both cases, and demands that such a relay gives up nearly half of its seats, but by handing over. |
| `TestAnIdleMachinesWaitsForItsHostDoNotMakeItSlow` | It is back. |

## Stalls of the machine

- In `test/promises`, hiccups since a source with no clock started void a breach for a budget of 3 s, if they add up to that budget's slack. Under planted stalls, such a source was dated 0.6 s early for the rest of its life, and only those viewers lost groups.
- The broadcast's check of a take is void after a stall of 0.1 s, since an edge rightly leaves a taken source that is silent. Its checks of pictures and cues are not.
