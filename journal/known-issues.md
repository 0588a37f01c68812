# Every known issue

[The manual](../docs/known-issues.md) has the short list. These bugs are open, worst first within each part. A named test is expected to fail, and `HITLESS_KNOWN_BUGS=show` shows how. Search [journal/](README.md) for its name to find the details.
"None" means that no test shows the bug. "Not reproduced" means that it was seen, but has no test either. Not all of those have been tried again.

## Feeds and numbering

| What happens | What to do | Test |
|---|---|---|
| A lone source's group that has lost a frame can be delivered as whole: if raw UDP loses a multiple of 16 packets in the network (or, except on Linux, at the receiver's own socket), or the loss is upstream of RTMP, or of an ffmpeg that re-encodes or lacks `hitless mend`. In a pair that happens only if the loss leaves no trace, strikes four groups in a row, or the two have different timestamps. It also does under a take or manual failback. | Use SRT or RTP, or `--frame-rate constant`. | `TestALossThatLooksLikeTheEncodersOwnPauseDropsItsGroup`, `TestTheRecipesPublishNoGroupThatLostSixteenPackets` |
| A damaged group [is served though the partner has it whole](bugs/group-in-doubt-is-served-though-the-partner-has-it.md) for 30 groups after the frame rate has varied, or if ffmpeg's MP4 leaves a hole at its very end. | Use SRT or RTP, or `--frame-rate constant`. | None |
| If an encoder of MP4 with a fragment a GOP hangs just after its first scene cut, [its short group of sound is served](bugs/short-sound-is-served-beside-a-fuller-copy.md) though the standby has it whole, and 1 s is lost. | Give MP4 a fragment a picture. | `TestAShortGroupOfSoundGivesWayToAFullerCopy` |
| Two MPEG-TS encoders that share no clock [can pass for one feed](two-encoders.md#what-no-rule-can-tell). If both count from 0 and start within 0.6 s, a change between them can repeat that much. If their timestamps are 2 to 30 s apart, and their first pictures don't tell them apart, a failover is dark for 20 s. Such a pair does not follow its clocks' drift either. | Set `encoders: separate`. | `TestEncodersThatRestartTogetherRepeatNoPicture`, though locked encoders, or a late receiver, give the same input |
| Between [encoders with keyframes of their own](two-encoders.md), an HLS player can [get up to 1.5 s twice](bugs/hls-player-gets-pictures-again-after-its-relay-restarts.md) if it moves between two relays that are on different ones, or asks for a segment that a dead relay had listed (P1). If they share timestamps, any viewer can get 0.25 s of sound twice. | Lock their keyframes. | `TestEncodersWithOneClockAndTheirOwnKeyframesRepeatNoSound`, `TestAnHLSPlayerThatMovesBetweenRelaysOnDifferentEncodersGetsNoPictureTwice` |
| Between such encoders, a change of source [skips up to 3 s, and resumes after up to 4.5 s](two-encoders.md) (P2). An outage of the sound alone costs the picture such a skip, and another at the failback. As their clocks drift, [one leaves out a group](following-a-partners-clock.md), about twice a day at 50 ppm. | Lock their keyframes and timestamps. | None: `test/feeds/two_encoders_test.go` bounds it |
| If both such encoders were watched in the last 20 s, a preview included, the HLS players of a relay that restarts [skip what it missed and up to 2.5 s more](bugs/hls-player-gets-pictures-again-after-its-relay-restarts.md) (P2). | Lock their keyframes and timestamps. | None: it is the price of repeating nothing |
| A library that moves between relays, and between such encoders, can [get 0.2 s twice](bugs/hls-player-gets-pictures-again-after-its-relay-restarts.md#a-library-that-moves) (P1). | Lock the encoders. | None: seen in seed 922005 of `apart` |
| If one of two separate encoders has fallen behind, and that began as they met or either has since restarted, a failover can [repeat that lateness](bugs/failover-to-a-late-unlocked-encoder-repeats.md) (P1). | Lock the encoders. | None: nothing then shows the lateness |
| A failover between two RTMP or SRT encoders with the same keyframes, but times of their own, [skips a group](two-encoders.md). So does one between two RTMP ingests of one encoder, in silence or on a still picture. | Set `encoders: shared`. | None: `test/feeds/two_encoders_test.go` allows the first |
| A receiver that [starts on a late word](bugs/late-word-shifts-a-receiver-that-starts.md) shifts its feed by a group if the publishers' clocks differ by over 1.5 s. | Run NTP. | None |
| Receivers that measured a step by different tracks, or estimated it, [repeat up to 40 ms of sound](bugs/receivers-a-sample-apart-repeat-a-block-of-sound.md) at a change of source. | | None: `test/feeds` allows it |
| Sound [came twice](bugs/gap-at-a-step-repeats-pictures.md), by 0.4 and 0.5 s, in two stories with a gap at a step. A lone UDP source's viewers once got 47 blocks twice, just after a cue was placed 1 s from its picture (P1). | | Not reproduced: the last was seed 613075 of `studio`, whose cue is probably mended |
| Two unlocked encoders that first started within 0.4 s of each other twice gave a viewer 2 s again, under the other count and with no signal (P1). Related causes are fixed. | | Not reproduced: seen in seeds 810002 and 810007 of `apart` |
| Untagged sounds [change places](bugs/sounds-with-one-label-swap-at-a-reconnect.md) if their sender reconnects with their PIDs swapped. | Tag their languages. | None: other content on those PIDs gives the same input |
| A publisher that starts beyond a cut, with a wall clock that is slow by more than the channel's age, [renumbers the healthy source](who-gives-way-in-a-pair.md) at the heal. | Run NTP. | None |
| If one receiver's loss [hides a step](bugs/loss-at-a-splice-within-a-group-misplaces-a-cue.md) of under a second in the timestamps, sound can be 0.5 s out of step, come twice, or lack a group. | | `TestALossThatHidesASpliceKeepsTheSoundInStep` |
| An encoder that restarts [within four pictures after the timestamp at which it stopped](bugs/restart-at-the-timestamp-where-it-stopped-is-dark.md), or within 0.5 s and on its old keyframes, passes for late. The channel is then dark for 20 s. | | `TestAnEncoderThatRestartsJustAfterItsLastTimestampIsLive`, though a late encoder gives the same input |
| A lone stock source's truncated group passes for whole if it declares no `period`, and then crashes or is held up. Without `frames`, so does a group that lacks one frame. | Declare `period` and `frames`. | `TestAnUndeclaredLoneSourcesShortGroupIsSkippedIfItThenCrashes`, `TestAShortGroupIsSkippedThoughItsSourceIsThenHeldUp`, `TestALoneSourcesGroupThatLacksOneFrameIsSkipped` |
| [AAC with a layout of its own](bugs/aac-with-a-layout-of-its-own-is-dropped.md), such as ffmpeg's `5.1(side)`, is left out with a warning if it is in ADTS and the receiver missed the feed's start. Where it is carried, only Chromium's and ffmpeg's decoders are known to play it. | Give ffmpeg `-af aformat=channel_layouts=5.1`. | `TestAACWhoseOnlyStatementOfItsLayoutWasMissedIsCarried` |
| [Keyframes that move](moved-keyframes.md) can still cost a group: from MP4 with a fragment a picture, at the first that is put off; in a feed with scene cuts, at its first restart of the interval with no cue; or if a source dies within seconds of its partner's start. A failover to another feed just after a move can take 5 s. | Use MPEG-TS or RTMP, and keep the regular keyframes on the clock. | `TestAFeedWithSceneCutsLosesNothingAtItsFirstBreak`. `TestOnlyTheFirstKeyframeThatIsPutOffCostsPicturesInFragmentsOfAPicture` allows the loss from MP4. |
| An encoder that [leaves out a whole group](bugs/dropped-frames-cost-whole-groups.md#a-whole-gop-that-is-left-out) loses the one before too if it holds that one's last picture meanwhile, as ffmpeg does. On AV1, one that counts pictures between keyframes and [skips some at a boundary](bugs/dropped-frames-cost-whole-groups.md#skipped-pictures-that-move-a-keyframe) can be dark until two of those are a group apart again. With a fragment a GOP, groups of nearly 3 s can lose their sound. | Force keyframes on the clock, and give MP4 a fragment a picture. | `TestAGroupThatIsLeftOutCostsNoOther`, for the first |
| If a lone source whose keyframes have moved restarts with all the relays, its numbers can go back. Library viewers then wait for up to 30 s. | | `TestALoneSourceWhoseKeyframesHaveMovedRestartsWithAllTheRelays` |
| Just after keyframes move, a library can hand groups over [up to 0.5 s early](broadcast-check.md#what-it-found), which a player's margin then pays for. | | None: it was seen on real processes |
| The [cutter's hold](moved-keyframes.md) freezes viewers of early frames for up to 1.7 s, at a feed's first restart of the interval and its first two scene cuts. | | `TestAFeedsFirstSceneCutFreezesNoViewerOfEarlyFrames` |
| A break often [moves viewers to a standby that has just started](bugs/standby-that-starts-at-a-break-costs-viewers-pictures.md), with no fault and no loss. | | None: seen in 7 of 30 stories |
| [A change of the sound's format](bugs/change-of-sound-format-loses-a-group.md), as between stereo and 5.1, can lose a group if it comes within 40 s of another. | | `TestAChangeOfTheSoundsFormatSoonAfterAnotherLosesNothing` |
| For up to 40 s [after such a change](bugs/two-changes-of-sound-format-silence-the-next-source.md), a failover or take to the slate, or to a receiver that has started since, can skip a group of sound. The pair can raise `misaligned`, a take of the slate can begin a group later, and a budget under 4 s can find the new source's sound stale. | | `TestAFailoverToAReceiverThatStartedAfterAChangeOfFormatSkipsNoSound`, for the first |
| In those 40 s, any failover can leave [a hole of up to 2 s in HLS's sound](bugs/change-of-sound-format-loses-a-group.md), with no gap or silence listed. hls.js then skips, and Shaka freezes. 2bde6d45 lost the change's own group instead. | | `TestHLSHasNoHoleInItsSoundAtAFailoverAfterAChangeOfFormat` |
| A pair of MP4 with a fragment a GOP that starts together [loses its first group](bugs/fragments-of-a-gop-lose-their-first-group.md), for a viewer that was waiting. | Give MP4 a fragment a picture. | `TestAWaitingViewerGetsTheFirstGroupOfAPairsFragmentsOfAGOP` |
| Seen once each, and not traced: a gap of 0.7 s over an MP4 source's keyframe made groups of sound that were numbered unlike the partner's, and after restarts in a feed with breaks one rendition was dated 1.4 s too old, and lost groups. | | Not reproduced |
| When two receivers start together, their dates can step back by their skew, and a cue at that boundary keeps the old origin. | | None: seen in seeds 921003, 922001 and 922004 of `feeds` |
| An unmarked splice whose continuity counters don't begin again at 0 costs a group if the picture before it fills its last packet, as one in 184 does. `hitless mend` doesn't mend MPEG-2. | Have the splicer set the discontinuity flag. | `TestTheRecipesLoseNoSuchPictureWhereCountersDoNotBeginAgainAtZero` |
| A source other than `hitless publish` that restarts its numbering may be served only after 20 s. If its relays restart too, and it goes back by under 30 s, library viewers wait until it catches up. | Number groups by the clock. | `TestASourceThatRestartsALittleLowerIsServedAtOnce`, `TestALowerNumberAfterASignalIsANewCountIfItIsNewer` |
| Without `rests`, a stock source's groups that are short on purpose, or fall to one frame, are lost. | Declare `rests`. | `TestTheFirstGroupsThatAreMeantToBeShortAreDelivered`, `TestAFallToOneFrameAGroupLosesNoGroup` |
| A stock source that sends one group of an unlisted track and disconnects at once can lose it. | List the track in the line-up. | `TestAWaitingViewerGetsTheOnlyGroupOfASourceThatLeavesAtOnce` |
| With no `period`, single-frame groups whose numbers rise in small steps take 6 s to fail over. | Declare `period`. | `TestSingleFramesWhoseNumbersRiseByAFewFailOver` |
| At 29.97 fps with `--group 2s`, two receivers can be one number apart until they hear of each other. One then leaves out a number, which may cost a group. | Give `--group 2.002s`. | Not reproduced |
| An ingest that is called by many heavy feeds at once, or whose feeds or neighbours then grow, [can still be overloaded](bugs/overloaded-ingest-drops-groups.md), and drop groups. | Give it idle cores. | None |
| Frozen pictures and noisy black [are often missed](blank-sources.md), or left after five groups, and so are [four still cards in ten](bugs/blank-judge-takes-the-first-blocks-quantiser-for-the-pictures.md). Viewers stay on that picture. Sound other than AAC and Opus is not judged. | Have a monitor [report it](../docs/blank.md). | None: `bench/blank` counts them |

## Endings, languages and failback

| What happens | What to do | Test |
|---|---|---|
| A programme starts at a cut-off relay, and crashes with it. If its numbers began lower, or under two groups higher, a stock viewer that names a start group gets [the earlier programme's `ended`](bugs/earlier-finish-ends-a-programme-that-crashed.md). | Number groups by the clock. | None: its request is that of the earlier one's viewer |
| After an outage, a web player's picture and sound can [stay at two relays](bugs/players-tracks-stay-at-two-relays.md), which both count it. | | "the player is back at one relay" in `test/interop/page-outage.test.ts` |
| A taken stock source that returns with other group numbers than its partner's [is not played](bugs/taken-source-waits-minutes-to-return.md). | Stop the partner. | `TestATakenSourceThatReturnsWithAnotherCountIsPlayed` |
| A take of a source that lags by just under 1 s can leave [just over 3 s between two groups](bugs/four-seeds-of-the-sweep-with-events.md) (P2). | | `TestATakeOfASourceThatLagsByASecondLeavesNoLongWait` |
| A stock source that changes a track's language before it sends a new catalog is heard in the wrong language meanwhile. | Send the catalog first, or use a new track name. | `TestAStockSourceThatChangesItsLanguageBeforeItsCatalog` |
| A finished channel is `unavailable`, not `ended`, while a relay listed for its sources is down. Without a line-up, any relay counts. | Bring it back, or take it out of the mesh file. | `TestAChannelEndsWhileARelayIsDead` |
| The same happens after a source with no fixed name has crashed and returned at another relay. | Give each source a `--source`. | `TestASourceThatIsBackElsewhereUnderANewNameBeforeItIsMissedEndsTheChannel` |
| If a removed relay is still on the path, and has a source of a listed source's name, that one's [last word can be missed](bugs/old-mesh-file-undoes-a-revocation.md), which holds back `ended`. | Stop a relay that you remove. | `TestARemovedRelayHidesNoLastWordOfAListedSource` |
| A stock publisher whose relay is cut off serves only that side. | Use a hitless publisher with several relays, or a standby. | `TestAStockSourceLeavesAnIngressThatIsCutOff` |
| Without a mesh file, a lone source serves only its own side if every relay there started during the partition. | Use a mesh file. | `TestRelaysThatAllStartDuringACutWithNoMeshFileKnowOfIt` |
| In a handover to an unlisted standby that started beyond a partition, groups of one frame [come up to 1.7 s late](bugs/handover-beyond-a-cut-skips-a-group.md). A group can be skipped if the standby has no catalog or declarations, and its relay has not served the channel for an hour. | List it in the line-up. | `TestSequences/hands-over-to-a-standby-beyond-a-cut` |
| At full size, 599 and 23,038 viewers changed source four times with no fault (P5). In the one story read, their ingress's host withheld 60% of its cores. | Give ingresses cores that are not shared. | Not reproduced: `TestIngressesThatAreShortOfCPUChangeTheSourceTwiceAtMost` passes |
| The source can [change in mid-group](bugs/lost-packets-cut-a-group.md) with no fault (P5) if a packet between relays is lost three times, if a publisher's own line loses packets, or on a lossy path through a relay of 2bde6d45. Only viewers of early frames see it. | | None: `TestLostPacketsCutNoGroup` has the cases that are fixed |
| A source that is [silent for over 0.19 s](bugs/brief-silence-cuts-a-group.md) across a group's end, with no fault, is left in mid-group (P5), once in half an hour. Only viewers of early frames see it. Full size had 316,557 needless changes of source, counted by viewer. | Give ingresses cores that are not shared. | `TestASourceThatIsSilentForAThirdOfASecondKeepsItsGroup`, though a death begins alike |
| If an ingress that has a crowd of its own finds its network slowed, behind a queue of 300 ms, far edges can [leave its healthy sources](bugs/an-ingresss-crowd-delays-its-links.md). | Keep crowds off ingresses, or keep that queue short. | `TestAnIngresssCrowdMakesNoFarEdgeChangeSource` |
| Edges that have seen a source fail a different number of times [fail back at different times](bugs/edges-fail-back-apart.md). A viewer who moves between them then changes source again (P5). | | `TestAnEdgeThatMissedASourcesEarlierFailuresFailsBackWithItsNeighbour`, `TestAnEdgeThatMissedASourcesEarlierStallsFailsBackWithItsNeighbour` |
| If a shared feed comes in batches of 0.9 s, a source that also trails [takes about a minute to fail back](bugs/failback-takes-minutes-when-a-shared-feed-turns-bursty.md). | | `TestViewersFailBackSoonToASourceThatTrailsThoughTheFeedOfBothComesInLongBatches` |
| An edge's own manual failover is not saved, so its viewers change source again when it restarts. | Take the source that they should stay on. | `TestAnEdgesOwnFailoverUnderManualFailbackOutlastsItsRestart` |
| In a rollback to c47ae07b, a viewer [changed source three times in 4 s](independent-check.md) (P5). A publisher with two connections once stopped sending on its first in mid-group, with no fault. | | Not reproduced: seen in seeds 99201 and 96110 |
| Seen on a starved machine, and not traced: early frames that were cut at a drain or a failback (P5), a group of 4,088 ms after a relay's pause (P3), and sound that resumed after 3.6 s (P2). | | Not reproduced: seeds 922007 and 922009 of `apart`, and 922004, 922007, 922010 and 923002 of `feeds` |
| With a budget of 2.4 s, a trailing source whose feed comes in batches can be [left in mid-group](bugs/failback-to-a-trailing-source-cuts-its-first-group.md), with no fault (P5). Only viewers of early frames see the cut. | Use the default budget. | `TestAShortBudgetCutsNoGroupOfATrailingSourceOfBatches` |
| With groups of over 7 s, a failover can bring a passing `unavailable`. From 10 s, so can any group. | Use shorter groups. | `TestALongGroupThatAFailoverDelaysBringsNoSignal` |
| Under manual failback, a viewer that began on the standby went to the main source with no take, when that started 1.8 s later. | | None: seed 77152 of `more`, twice |

## Cues, captions and state

| What happens | What to do | Test |
|---|---|---|
| A cue that comes just before the first picture after a step of under 12 s [can be out by that step](bugs/cue-at-a-step-lands-on-another-picture.md), if the step is a whole number of pictures, and the cue is no repeat and has a notice that the feed has not lately given. If only one receiver has seen earlier cues, a pair [can deliver it twice](bugs/cue-at-a-step-back-comes-twice.md), unless it is a break or the step goes back by more than the notice. | | `TestACueJustAheadOfTheFirstPictureAfterAStepKeepsItsPicture` |
| A cue that is [first announced over 4 s after its splice](bugs/cue-after-a-gap-comes-as-fresh.md), or two groups if those are longer, does not go out on `scte35`. | | None: it is over the default budget |
| If a source's media has no clock and it returns late, its captions pass for fresh. | Declare a period. | `TestUnevenCaptionsOfASourceThatReturnsLateKeepTheirAge` |
| If a standby words its captions differently, with other timestamps, and sends them seconds late, [a few can come twice](events-by-content.md#what-it-costs), and the next be lost. | Give both copies one timestamp. | `TestLateCaptionsInOtherWordsComeOnce` |
| If a source's media has no clock, up to five captions are lost after it reconnects. | Declare a period. | `TestCaptionsGoOnWhenTheirSourceReturns` |
| Evenly spaced captions that nothing declares are dated an interval too old, so a budget of 1 s gets none. | List them as events, or publish a catalog. | `TestEvenCaptionsCoverNoTimeWithoutACatalog` |
| If a standby counts its captions lower, one that only it has [can be lost](bugs/captions-of-a-standby-with-its-own-count-are-lost.md) until the two have sent one in common. | Number captions alike at both sources. | `TestACaptionOfAStandbyThatCountsLowerFillsAGapBeforeTheTwoHaveOneInCommon` |
| An event that is waiting for a standby [is lost](bugs/caption-beyond-a-cut-is-overtaken.md) if its edge pauses for the whole budget. | | `TestACaptionComesWithItsPicturesThoughItsEdgeThenPauses` |
| If a library viewer's events are at another relay than its video, a partition lies between the two, and the events' source stalls, [up to 4 s of them are lost](bugs/captions-stay-at-a-relay-that-the-video-has-left.md). | | None: seen once, before events followed a failover's move |
| Sound with no period can stop with no signal while the picture flows. | Declare its period. | `TestSoundWithNoPeriodThatStopsBesideItsPictureGetsASignal` |
| Captions from a source that has no media are `unavailable` after each 6 s of rest, if the video comes from a stock source with no catalog and nobody at that edge watches it. | List the track as events in the line-up. | `TestEventsFromASourceOfTheirOwnMayRest` |
| A change of teletext that comes just after its group's last picture shows from the next group, up to a second late. | | `TestASubtitleThatComesJustAfterItsGroupsLastPictureIsInThatGroup` |
| Teletext in [other alphabets than Western ones](bugs/teletext-in-another-alphabet-is-misread.md) is left out with a warning. It is misread if neither its language nor its packets show that. A cue [loses its pre-roll](bugs/cue-loses-its-pre-roll.md), and comes 0.5 s before its picture. | | None: by design |
| Seen once each [under random faults](independent-check.md): a standby whose input had a gap over a step sent two cues again, and viewers that kept moving lost a caption. A restarted receiver's sound was `unavailable` for 50 s. The likely causes of [that](bugs/receiver-that-starts-at-a-splice-has-its-sound-out-of-step.md) and of [the cues](bugs/cues-in-a-backlog-keep-a-pause-that-was-taken-back.md) are fixed. | | Not reproduced |

## Stale groups

| What happens | What to do | Test |
|---|---|---|
| A lone source that is late from its first frame, or a stock source that is late when it is first asked for a track, [is served as live](bugs/lag-that-no-frame-shows.md). | Run a standby | `TestALoneSourceThatIsLateFromItsFirstFrameIsNotServedAtOnce`, `TestTheFirstViewerOfASourceWithNoPeriodStartsWell` |
| A stock source's [opening backlog](bugs/opening-backlog-is-dated-before-its-end.md) passes for live if it comes at under 1.1 times real time, or takes over a minute without a line-up period. With a period and no media time, the limit is 10 s, and it also passes if its first group is served before the period is contradicted. | Use `hitless publish`, or declare media time and a line-up period | `TestABacklogThatOpensAListedTrackIsOld` |
| A lone hitless publisher's [opening backlog](bugs/opening-backlog-is-served-as-live.md) passes for live too if it comes at under 1.12 times real time. With a fragment a GOP, its first group does at up to 1.4 times. | Run a standby | `TestALoneSourcesSlowOpeningBacklogIsNotServedAsLive`, though a fast clock gives the same input |
| If both sources were always late and one restarts on time, [the late one stays the live edge](bugs/standby-that-is-numbered-ahead-darkens-the-channel.md). | Restart the other when `misaligned` shows | `TestASourceThatRestartsOnTimeShowsThatItsPairWasAlwaysLate` |
| When a source that had become the live edge catches up, [the first group of its burst](bugs/backlog-of-a-forgiven-source-is-replayed.md) is still served. With no clock, several are. | | `TestTheBacklogOfASourceThatWasCalledLiveAgainIsNotReplayed` |
| After the earlier source has gone, a late group can be [0.5 s over the budget](bugs/survivor-loses-groups-within-the-budget.md) if no relay knows of that source. While its lead is unmeasured, [so can](bugs/short-budget-gets-a-stale-group.md) groups of under 0.25 s, or of over 3 s with the default budget. | List both sources in the line-up | None: `TestAShortBudgetHoldsLongAfterTheEarlierSourceHasGone` has the cases that are fixed |
| If an unwatched pair's earlier source returns slightly late, its groups are dated up to 0.5 s too young, so a late one, or one on a short budget, can be [that much over the budget](bugs/earlier-source-that-returns-late-hides-its-lead.md). | | `TestAnEarlierSourceThatReturnsJustBehindItsPartnerKeepsItsLead` |
| If a stock source's timestamps are times of sending, [its lag goes unnoticed](bugs/payloads-that-keep-no-time-darken-video.md). | Set `timestamps=none` and a period | `TestASourceThatMistakesItsTimesOfSendingForCaptureIsSeenToBeLate` |
| With no period, a leap in the timestamps of a group that also stalled [hides that much lag](bugs/leap-hides-an-undeclared-sources-lateness.md). | | `TestALeapInTheTimestampsDoesNotHideAStallInItsGroup` |
| A standby that opens with a backlog of 6 s, beside a healthy partner, serves a track that only it has 5.3 s old (P3). Probably nothing dates that track, since the standby no longer waits to see its backlog drain. | Give both sources the same tracks. | None: seed 77163 of `tongues`, twice |

## Sources that are not served

| What happens | What to do | Test |
|---|---|---|
| With group numbers that rise in steps and share a low byte, a long budget's past [can have a hole](bugs/long-budgets-lose-fresh-groups.md). | Number groups one by one | None: `TestAGroupFromThePastDoesNotOustAnOpenOne` demands that choice |
| A mover who comes just after a track's first delivery [gets nothing from before it](bugs/mover-loses-a-group-that-the-standby-has.md), which costs short groups. | | None |
| A lone source that opens behind, and catches up at 1.12 to about 1.5 times real time, [is `unavailable` until it has](bugs/opening-backlog-is-served-as-live.md), even if its groups fit the budget: 12 s for a backlog of 1.7 s at 1.14 times. 2bde6d45 played it, stale or not. | Run a standby | None: `TestALoneSourcesOpeningBacklogIsNotServedAsLive` demands it, for P3 |
| A mover with a long budget [gets no captions from over 4 s ago](bugs/long-budgets-lose-fresh-groups.md) at an edge that has had shorter budgets, nor always at one that nobody watched. | | `TestAMoverWithALongBudgetGetsPastCaptionsAtAnEdgeThatHadShorterOnes` |
| With groups of over 2 s whose numbers rise in steps, or while the source is stalled, a joiner with a long budget at an edge that nobody watched [waits for the next group](bugs/long-budgets-lose-fresh-groups.md). | Number groups one by one | `TestAJoinerWithALongBudgetStartsAtOnceWhateverTheStepOfTheNumbers`, `TestAJoinerWithALongBudgetGetsTheNewestGroupDuringAStall` |
| A first stock standby that is [numbered a few groups ahead](bugs/standby-that-is-numbered-ahead-darkens-the-channel.md) takes over with a skip. If it then stops, viewers wait 6 to 20 s. | Number both sources alike | `TestAStandbyThatIsNumberedAheadDisturbsNoSoundSource` |
| A stock source that pauses, and reconnects with its next number and new timestamps, [is off the air for 20 s](bugs/lag-that-no-frame-shows.md). | Number its groups by the clock | `TestASourceThatPausesAndReconnectsWithNewTimestampsPlaysAtOnce` |
| If a lone publisher dies just after a picture's group, and within 10 s of a hiccup, that group can [get the slate's sound](bugs/slates-sound-goes-with-a-live-picture.md). | Use a silent slate. | `TestTheSoundOfASlateThatIsRunningNeverGoesWithALivePicture` |
| A slate that restarts during an outage has only `video` and `audio`, so other renditions and languages go dark. One that is back at once can be spared. | Run a second slate | `TestASlateThatRestartsInAnOutageKeepsEveryRendition` |
| A source that returns from the slate [can be on the air a group later](bugs/slate-changes-in-mid-group.md) than P2 and P4 allow. When a taken slate dies, players can freeze or skip a group. | | None: `bench/sim -slate` shows the first, on about one seed in 300 |
| With a taken slate dead, a joiner at an edge that nobody watched waits 2.7 s. With groups of 4 s, a joiner under a take once got a slate's group from before `ended`. | End the take. | None |
| When a channel's boundaries move by nearly a group, the slate makes one group of up to 4 s, which the default budget can skip. | | None: seen in one of 500 stories of `TestATakenSlateIsAllThatViewersGetInRandomStories` |
| Viewers who leave the slate for a source that is about 2 s late or more [wait over 3 s for a group](returning-from-the-slate.md#a-source-that-is-late-for-good). If it is 3.2 to 3.8 s late they wait 5 to 6 s, a second longer than with 2bde6d45. | Run a standby | `TestViewersReturnToALateSourceWithNoGapOfThreeSeconds` |
| While its partner is missing, a source's groups are [dropped once they are 1.5 s late](bugs/survivor-loses-groups-within-the-budget.md), unless they have periods and the channel has been watched since both ran. | Raise the budget | `TestASurvivorsLateGroupsAreServedIfTheyAreWithinTheBudget` |
| While a partner is missing and its lead is unmeasured, a budget of under a group and 0.5 s [gets nothing](bugs/short-budget-gets-a-stale-group.md). | Raise the budget | None: `TestDoubtAboutAgeIsHeldBackFromEveryBudget` demands it, for P3 |
| An HLS feed that ffmpeg reads without `-re` [is `unavailable` for 20 s](bugs/hls-feed-without-re-misses-the-budget.md) after its start or a stall. If a segment holds several groups, most are lost for as long as it runs. | Add `-re` | `TestAFeedOfSegmentsMeetsTheDefaultBudget` |
| A viewer whose budget is shorter than others' [gets nothing from a standby that lags too far for it](bugs/short-budget-among-longer-ones-stays-dark.md). | Allow for the skew in its budget | `TestAShortBudgetAmongLongerOnesIsServedAsSoonAsMainIsBack` |
| With no period, a source whose [timestamps run evenly slow](bugs/payloads-that-keep-no-time-darken-video.md) is `unavailable`. One whose timestamps run fast can be dark for over a minute each time it connects. | Correct the timescale, or declare a period | `TestASourceWithTheWrongTimescalePlays` |
| A source of whole groups with no period [loses its first](bugs/source-of-whole-groups-loses-its-first.md) if it answers no pings. | List the track in its catalog | `TestAHealthySourceOfWholeGroupsIsServedFromItsFirst` |
| Over a round trip of about 1 s, the first viewer of an unlisted track with no period [starts a group late](bugs/first-viewer-of-a-source-with-no-period.md). | List the track, or declare a period | `TestTheFirstViewerOfASourceWithNoPeriodStartsWell` |
| A draining relay [refuses a source with no name](bugs/draining-relay-refuses-a-source-with-nowhere-else.md) that has nowhere else. | Give each source a name | None |
| A stock publisher [is not told of a refused channel](bugs/refused-channel-closes-its-whole-session.md) while its session has another. No metric counts that. | Read the relay's log | None |
| The Rust importer once redialled a draining relay, failed to get back in though it had a name, and exited after 10 s. | Restart it | Not reproduced |

## Access and operation

| What happens | What to do | Test |
|---|---|---|
| A relay whose [whole disk is old](revocations.md) accepts keys and tokens that were revoked since, until it reaches a peer. What only one relay's own entry or flags revoke is not saved. A removed relay's take that it obeyed [can spread](bugs/old-mesh-file-undoes-a-revocation.md) once it has today's files. | Give it today's files, and take again. Revoke under `defaults`. | None |
| At a start or SIGHUP, a relay [loads a half-copied mesh file](bugs/half-a-mesh-file-is-obeyed.md), though at a start that lifts no revocation of `defaults`. Any reload takes a half that lacks only minor settings, or a PEM file cut between two blocks. | Keep the first and last lines that `hitless init` writes, and rename files into place. | `TestARelayDoesNotStartWithHalfAFileThatPromisesNoEndMarker` |
| One client can [keep others out](who-gives-way.md#limits) if it reads many subscriptions on up to four sessions a channel, spreads over many channels or addresses, or has HLS players that are not steered. Without `egress`, nothing paces an HLS client that [fetches in a loop](bugs/one-hls-client-takes-all-the-room.md) until the network's rate is found. | Limit tokens' `seats`, set `egress`, and let only a cache reach `/hls/`. | `TestOneSessionThatReadsManyCopiesKeepsNobodyOut`, for the first |
| At a full relay, a recorder [can be turned out](bugs/newcomers-turn-a-recorder-out.md) of a channel that four others at its address already watch. | List that address in `caches`. | None: found by reading |
| A client can keep out newcomers who share its address, by [subscribing repeatedly and reading nothing](bugs/one-client-holds-every-seat.md). | Limit tokens' `seats`. | `TestSessionsThatKeepComingAndReadNothingKeepNobodyAtTheirAddressOut` |
| A token's `seats` [don't apply to HLS](hls-seats.md#what-is-left). A player that is not steered is never refused after its index, so one that skips the index passes admission. | Let only a cache reach `/hls/`. | None |
| Any client can claim to be a mover, and take the room that is kept for a dead neighbour's viewers. | Limit tokens' `seats`. | None |
| Sessions that never subscribe [can hold the quarter of memory](bugs/refused-stock-viewers-take-the-movers-memory.md) that is kept for movers. They hold files too, and [don't give way](who-gives-way.md#limits). | | None |
| A QUIC connection whose hello waits can [queue 256 packets that nothing counts](bugs/pings-and-tiny-frames-run-a-relay-out-of-memory.md). The kernel's buffers are not counted either. | | None: found by reading |
| A crowd that is nearly all of an audience, came before the rest and then delays every acknowledgement can close [the valve](valve.md) until an honest write is followed. An audience that [vanishes](bugs/a-vanished-audience-darkens-those-who-stay.md) rations handshakes for up to 2 s. Beside a few clients that answer late, it once made the relay serve a quarter of its viewers. | | None: found by reading, or seen in one run of six |
| Over about 5,000 forged first packets a second per core [keep newcomers on QUIC out](quic-gate.md#what-stays-open). | Let clients fall back to TCP. | `TestForgedAddressesCannotKeepOthersOut` |
| A flood of authorized HLS clients can get [an unlisted cache's new connection closed](bugs/a-flood-closes-a-caches-connection.md). | List it in `caches`. | `TestACacheThatWaitsOutlivesEarlierConnectionsThatDoTheSame` |
| SRT stream ids and plain RTMP carry a token or stream key in the clear. | Use RTMPS, or a stream key with an SRT passphrase. | None: those protocols do so |
| Forged packets with a live QUIC connection ID each cost a decryption (under 1 µs), at any rate. | | `TestABurstOfForgedPacketsIsNotAllDecrypted` |
| Two running relays with one name, key and listening address give out each other's QUIC reset tokens. | Give each relay its own name. | `TestATwinOnAnotherMachineGivesOutNoResetToken` |
| [Replacing the authority ends every HLS session](bugs/runbook-omits-what-ends-hls-sessions.md), [removing a relay](bugs/removing-a-relay-ends-its-hls-sessions.md) ends those that it gave for a token of more than one channel, and a rollback refuses tokens with a claim that the older release lacks. | Follow the runbook's steps. | None: all are on purpose |
| A relay that restarts while every name server is down [stays `starting`](names.md) until one answers. | | None |
| A channel whose ingest encoder hung up before `finish` was set [keeps `off_air` for an hour](bugs/retired-channel-stays-off-air.md), unless the line-up named it exactly. | Set `finish` first. | None: that hang-up counts as a failure |
| A source [never goes back to its first relay](bugs/rolling-restart-leaves-both-sources-at-one-relay.md), so a rolling restart leaves both of a pair at one. | Restart it when `shared_path` shows. | `TestAfterARollingRestartEachSourceGoesHomeUnnoticed` |
| A channel that is black at both sources raises only a warning. A relay whose mesh certificate has expired stays `ready`. | Heed `HitlessSourceBlank` and `HitlessCertificateExpiring`. | None |
| A source that will be refused for its format is [in the routes](line-up.md) until its catalog has been read. | | None |
| An HLS player of a channel with no picture [counts twice](bugs/hls-player-that-changes-language-counts-twice.md) for about 10 s when it changes language. | | None |
| A relay once exited with 1 as it started, and its log was not kept. | | Not reproduced in 500 starts |
| An edge once raised `off_air` for 50 s while its channel played, after a fault on its path. Its viewers were asking for a language that the restarted source lacked. | | Not reproduced: one of two runs of seed 77163 of `tongues` |

## Crowds

| What happens | What to do | Test |
|---|---|---|
| When one edge of a site that is short of packets dies, its neighbours [take more movers than their ports carry](valve.md#why-it-is-not-yet-10-s), and the site recovers in 15 to 35 s. After a restart of all its edges it takes about 16 s. The target is 10. | Lower `capacity` or `egress` to what the machine carries. | `TestSuchASiteIsBackWithinTenSecondsOfARestart` |
| A crowd that is being refused [can still make a core admit too many](bugs/a-refused-crowd-overfills-a-core.md), if other work shares it. | Give the relay its own cores. | None: seen once on real processes |
| Such a site's HLS players [take 10 to 16 s to return](bugs/hls-players-return-late-after-a-pause.md) from a pause of 16 s, or from any pause if they lack the presets or the relays lack `egress`. One that has given up is a newcomer, and at a site that was full it waits about 15 s more. At [a real site](site-on-real-machines.md) they took 8 to 22 s after a pause of 6 s, by its machines, and Shaka took 44 s when it was full. | Set `egress`, and use the presets or a cache. | None: `TestASiteThatIsShortOfPacketsClimbsOut` bounds some of it |
| During [a jam](valve.md), a source on TCP at an address that is new to the relay has one SYN in eight answered, and a new stock source queues with the players. | Publish over QUIC, or at relays with no crowd. | None |
| A machine whose incoming packets once wait for a second [can stay so](slow-hosts.md), with hardly a viewer. The valve should end that, but was not tried there. | | Not reproduced |
| A stock viewer on TCP that loses packets just as a group's budget runs out can be [disconnected](bugs/slow-host-gives-stock-viewers-stale-groups.md). If it has several tracks, and that is its first loss for a group's time, it can instead get the group up to a round trip over its budget (P3). One was once 0.9 s over, on a host that had lost two thirds of its speed. The likely cause of that is fixed. | | `TestALossAtTheEndOfItsBudgetGivesAStockViewerNoStaleGroup` and `TestARelayThatDropsPacketsGivesStockViewersNoStaleGroup`, on some seeds |
| A relay that is dropping packets can put a group [up to 1.3 s over its budget](bugs/slow-host-gives-stock-viewers-stale-groups.md) on a library's TCP connection. The library drops it, but a drill's judge counts a breach of P3. | | `TestARelayThatDropsPacketsPutsNoStaleGroupOnALibrarysWire` |
| Without `egress`, a crowd that comes within 2 s can [overfill a network of 100 Mbit/s or less](bugs/small-port-is-overfilled.md). So can a slower crowd, on 20 to 30 Mbit/s behind a token bucket. Most viewers then lose groups for 10 to 30 s, until the relay [has dismissed the excess](bugs/overfilled-port-never-recovers.md), and a few for longer. | Set `egress`. | `TestASuddenCrowdDoesNotOverfillASmallPort`, `TestASteadyCrowdDoesNotOverfillASmallPortThatLetsBurstsThrough` |
| A bitrate that rises above any of the last 15 minutes can [use up the room that a site keeps for a dead relay's viewers](bugs/a-waiting-crowd-takes-the-whole-reserve.md). After such a rise of 70% in a full pair, a third of the viewers stay dark when one edge dies (P2). | Size for the peak bitrate. | `TestARisenBitrateLeavesRoomForANeighboursViewers` |
| A full edge can [skip one to three second copies](mixed-lines.md#a-stall-at-a-leading-standbys-end) if its sources stall just as their standbys end a group. | | `TestAFullCoreOutlastsTheStallOfEverySourceAtItsWorstSeed`, now and then |
| Without `egress`, HLS players [overfill](bugs/hls-players-overfill-a-port-of-unknown-rate.md) a network of under 5 Mbit/s, or one whose rate was found too high. Most then freeze or skip (P2, P4), and on the small network a few other viewers' groups go stale on the wire (P3). When a full edge dies, its players skip, since no room was kept for them. Players don't show that `egress` is too high, and those on HTTP/3 show no rate. | Set `egress` to what the network carries. | `TestHLSPlayersNeedNoEgress` |
| An HLS player that is not steered, and joins or changes relay during an outage, [counts for nothing](bugs/outage-gives-away-the-room-of-hls-players.md) until it fetches, so its room can be given away. | Use steering, or put a cache in front. | None |
| An HLS player that changes channel is a newcomer, so it [can be refused](bugs/steered-players-who-change-channel-are-refused.md) near the limit. A steered one that dials anew for each channel holds its old seat for up to 14 s. | | None: the first was seen on real processes |
| A player that can't be steered, and isn't known by its `User-Agent`, [can be handed over with nowhere to go](bugs/vlc-and-gstreamer-are-handed-over-with-nowhere-to-go.md) at an overfull relay. | Put a cache in front. | None: found by reading |
| With `egress` set, an almost idle edge with over 30 subscriptions can [take 1 Gbit/s for 23 Mbit/s](mixed-lines.md), and refuse newcomers for a minute. | | None: seen in seed 96118 of the recorded check |
| Without `egress`, 230 viewers of 300 kbit/s who join within 6 s, on lines of 1.5 Mbit/s with 1% loss, are often refused, and skip up to 79 groups in all. 2bde6d45 refused them in one run of four, and later builds in 14 of 20. | Set `egress`. | None: seen on real processes |
| Admission counts packets only once [a queue has shown their limit](bugs/an-edge-takes-more-movers-than-it-has-packets-for.md). Until then, a rush can overfill a relay whose machine limits packets, and its viewers then keep skipping. Or the relay [keeps newcomers waiting](errands.md#each-part-by-itself) for up to 30 s. If the queue came from its cores, the limit is too low for 2 minutes. | Lower `capacity` or `egress` to what the machine carries. | `TestARushDoesNotOverfillARelayThatIsShortOfPackets`. The wait is not reproduced. |
| A mesh of 60 relays on one machine that was short of CPU twice [collapsed and did not recover](bugs/a-starved-mesh-stays-collapsed.md): once from its start, and once when 400 sources died. | | Not reproduced |
| [Full size](time-at-full-size.md) is not met. Where hosts withhold half their cores, about one viewer in a thousand freezes or skips (P2), a few stock viewers are refused (P4), and the one valid run breached P3. [One cause](bugs/short-stalls-halve-a-relays-pace.md) is fixed, but the drill has not run since. Such hosts also cause [several moves for each displaced viewer](region.md#what-is-left), and needless changes of source. At about 31,000 viewers a relay, a route that dies just after the aligned groups' end [makes some resume late](burst-order.md). | Use cores that are not shared. | Not reproduced: it needs many machines |
| A full core [breached P2 in two of six runs](full-core.md) when all its sources died, on a host that withheld a sixth of its time. The hit is 645 to 1,170 ms, against a target of 150. | Use cores that are not shared. | None: `bench/capacity` shows it |
| When a whole dense site is lost and the others take a third more viewers, one or two in a thousand can [resume just after 3 s](bugs/a-lost-sites-crowd-resumes-late.md) (P2). | List several relays of other sites. | `TestASiteThatIsCutOffMovesToTheOthers` |
| In a full site, over 1,000 newcomers a second per relay can [make viewers skip](bugs/a-flood-of-newcomers-harms-a-weak-relay.md) on a slow machine, and can stop it altogether. | Limit the rate of new connections in front of the site. | `TestTwiceWhatFitsDoesNotDarkenASite` |
| Refusing a browser or a stock client [costs a whole handshake](bugs/refused-newcomers-make-admitted-viewers-skip.md). On QUIC, 2,000 of them per core make some current viewers freeze or skip, and 6,000 do that to most. | Steer them away from full relays. | `TestAFullRelayPacesItsRefusalsOfOtherClients` |
| A crowded relay that loses half of its speed [makes some viewers freeze, skip or resume late](bugs/slowed-relay-harms-viewers-before-it-has-shed-them.md) (P2) before it can hand them over. If it loses over 60% at once, its stock viewers can [stay dark](slow-hosts.md#what-is-left) (P4). | Use cores that are not shared. | `TestStockViewersOutlastTheEmptyingOfASlowRelay`, `TestARelayWhoseHostSlowsDownHarmsNobody`, `TestARelayWhoseHostSuddenlyHalvesItHarmsNobody` |
| Viewers with no spare connection [skip or resume late](bugs/crowded-relays-pause-breaks-the-three-seconds.md) (P2) if over 500 per core move at once, or 200 on QUIC. Nothing limits how many such viewers a relay admits. A viewer has no spare for 2 to 10 s after a move, and for up to 35 s after the other relay of a pair returns. | Leave spares on, and wait a minute between restarts in a site. | `TestACrowdWithoutSparesMovesInTime` |
| When half of a site pauses, viewers freeze, skip or resume late (P2), and one of the healthy relays' own [can be among them](bugs/survivors-of-half-a-site-take-too-many-movers.md). That may have [got a quarter worse](bugs/a-site-short-of-packets-stays-dark.md) with the valve. Meanwhile a newcomer can [get a seat that a mover is refused](bugs/half-full-edge-refuses-movers-who-fit.md). | | `TestACrowdWithoutSparesMovesInTime`, `TestHalfASitesPauseLeavesTheOtherHalfPlaying`, `TestRecoveryFromOverload` |
| When all of a small site paused, about 20 of 3,600 viewers [stayed out for over 30 s](recovery.md). One cause is fixed. | | Not reproduced |
| A stock viewer [cannot leave a relay](bugs/a-stock-viewer-stays-at-a-relay-that-is-cut-off.md) that is starved or cut off. | Have the player reconnect to another relay on `unavailable`. | `TestAStockViewerOutlastsItsRelaysBeingCutOff` |
| A stock viewer whose relay restarts or pauses [comes back as a newcomer](bugs/viewers-who-left-during-a-pause-keep-their-seats.md). A site at its limit can refuse it until others leave. After a pause, seats of QUIC viewers who have gone can also keep it out for about 14 s. | Keep a site a tenth below its limit. | `TestAFullSiteTakesItsStockViewersBack` |
| With ports 70% full and lossy lines, a few viewers [skip or resume late](bugs/full-ports-on-lossy-lines-skip.md) (P2) when a source or a relay fails. | | `TestAPauseInASiteOfThreeFillsTheOtherPorts` |
| With viewers of 5 Mbit/s on mixed lines, about one in a hundred on QUIC can [skip, freeze or resume late](mixed-lines.md) when a source fails late in a group, even at 40% of a small network's rate. | Set `egress`, which lessens it. | `TestNobodyFreezesAtABusySite` |
| An edge that movers or a risen bitrate have filled above 62% can make viewers [skip a group or resume 0.2 s late](bugs/a-full-edge-is-late-with-its-second-copies.md) (P2) if a source then fails at a group's last frame. | | `TestAnEdgeThatMoversHaveFilledOutlastsAFaultAtTheLastFrame` |
| Without `egress`, an edge can [fill before it has found its network's rate](bugs/a-full-edge-is-late-with-its-second-copies.md), and so before it allows for skew. So can any edge that has served a channel for 15 minutes without seeing its second source. A failover with 450 ms of skew then makes up to a third skip or resume late (P2). | Set `egress`, and [size for the skew](../docs/performance.md#sizing). | `TestAFullEdgeOutlastsEveryFaultOfASource` |
| A viewer with a budget under 2.8 s can [skip a group](bugs/a-full-edge-is-late-with-its-second-copies.md) at a failover. | Use the default budget. | `TestAFullEdgeHarmsNobodyWhomItHasAdmitted` |
| At a full edge, a low-latency viewer's second copy [goes last](low-latency.md#second-copies), so it can freeze or skip at a failover. | | Not reproduced |
| A standby that leads [sets the pace of stock players](bugs/leading-standby-sets-the-pace-at-a-busy-edge.md). After a failback they have that much less margin, and can freeze at the next fault. | Align the sources. | None: the lost margin was seen on real processes |
| When a full site refuses thousands of movers at each relay, they [ask again only after up to 7 s](bugs/refused-movers-ask-again-late.md) (P2, P4). Slow hosts can leave a site that full. | | `TestAMoverWhomAFullSiteRefusesAsksAgainInTime` |
| A crowd of browsers, or a dense one, can take 30 s to [return to a restarted relay](bugs/crowd-is-slow-to-find-a-relay-that-returns.md) (P4). | | `TestACrowdOfBrowsersFindsARelayThatWakes` |
| A crowd of 25,000 takes [up to 25 s to leave an edge](bugs/viewers-stay-behind-a-slow-link.md) whose link has slowed. | | None |
| A relay that is out of files [drops stock viewers' handshakes](bugs/stock-viewers-are-cut-off-without-a-refusal.md) without saying `overloaded` (P4). | Raise the limit on open files. | `TestARelayThatIsOutOfFilesTellsEveryStockViewerSo` |
| Aligned channels of 32 kbit/s or less (2 kbit/s with `egress`) [can use only 45% of the bandwidth](bugs/small-groups-fill-half-a-port.md), so a dead neighbour's viewers can be refused. | Set `egress`. | `TestARelayWithoutEgressHasRoomForItsTwinsViewersOfGroupsOfAFewPackets` |
| Without `egress`, a slow line that a relay's whole audience shares can be [taken for its network](bugs/slow-lines-are-taken-for-a-full-port.md) while that audience stays, and afterwards until a viewer comes from another network. Newcomers on other lines are then refused for a time, if the audience just fits its line, or if they share its /24 or a balancer's address. Viewers are also [dismissed](bugs/overfilled-port-never-recovers.md) if the network is too slow for them all from when they join, though it recovers later. | Set `egress`. | `TestALineThatAnAudienceSharedKeepsNoLaterCrowdOfItsNetworkOut`, `TestASharedLineWhoseBytesAreCountedHarmsNobodyElse` |
| When hundreds of sources reconnect to one relay beyond a partition, its viewers [resume late](bugs/a-crash-sends-every-source-to-its-other-relays-at-once.md), by about 1 s per 1,000 sources. | | `TestThousandsOfSourcesLookBeyondADoubtfulCutInTime` |
| 4 viewers froze in the drill `scale/one-machine` when their site was cut off, and one in `scale/region-tiny`, just after a drain. | | Not reproduced |
| On real machines, a drain's [worst hit reached 495 ms](successors.md), against a target of 250. Some movers waited 0.55 s at their successor, and 17 froze at an edge's pause. | | Not reproduced |
| When sources stalled, 12 of 124 library viewers [changed relay needlessly](recorded-check.md). | | Not reproduced |
| `bench/fanout --one-channel --viewers 1200` [left 15% and 21% of its groups unserved](measurements.md). In a later run those were refusals: it offers more viewers than fit. Two void runs of a full core on QUIC [breached P4](roofline-admission.md), and 43 to 64 players of parts stopped in `bench/hls`. | | Not reproduced |
| 25 of 2,800 viewers of 5 Mbit/s on mixed lines once froze as sources and edges failed, with no `egress`. With UDP blocked for 20 s, only 63% of a crowd on QUIC played 14 s after it returned. | | Not reproduced |
| Each seen once: 50 viewers [resumed just after 3 s](independent-check.md#successors-takes-and-previews) when their successor and then their relay failed, and [2 of 200](recorded-check.md) when a port fell to 60% of their need. 3 froze behind [a starved gateway](second-copies.md). In one seed of `successors/real-bitrate`, 1% of groups [came up to 0.5 s late](world.md) with no fault. | | Not reproduced |

## Viewers and their lines

Speeds are in multiples of the channel's bitrate.

| What happens | What to do | Test |
|---|---|---|
| When a relay's network suddenly congests, a stock viewer on QUIC can get a group [a round trip over the budget](bugs/dropping-port-delivers-old-groups.md). | | `TestAQueueThatFormsBehindTheFramesMakesNoFinLate` |
| A viewer that shares a line of 3× with a download on BBR [loses some groups](bugs/quic-viewer-goes-dark-beside-a-download.md). With a queue of about two round trips it loses most, on QUIC and TCP alike. | Use a lower rendition. | `TestGroupsKeepTimeBesideADownloadThatHeedsNoLoss` |
| A stock viewer [gets no group](bugs/line-that-is-just-too-slow-brings-nothing.md) on a line under 1.1×, or with a budget of 2.6 s and a round trip of 300 ms or more. | Use a lower rendition, the default budget, or a library. | `TestAShortBudgetOnALongLineBringsMostGroups` |
| On a long or tight line, two packets lost in turn at a group's end can [cost a stock viewer on TCP the group](bugs/one-lost-packet-costs-a-stock-viewer-a-group.md), or its connection. That is about one group in 2,500 at 1.6×, 200 ms and 0.1% loss. | Use a library. | `TestALostPacketCostsAStockViewerNoLaterGroup` and `TestLossAloneCostsNoGroupOnTheWorstLineOfTheTargets`, on about one seed in 40 |
| On a line of 4× or less, a stock viewer's failover can [take 3 to 4 s](bugs/stock-viewer-on-a-slow-line-resumes-late.md), and freezes it. | Use a library. | `TestAStockViewerOnASlowLineResumesWithinThreeSecondsAndDoesNotFreeze`, `TestALossThatDoublesTheLinesTimeDoesNotBreakThePromiseToResume`, `TestPromises/slow-lines-source-crashes` and its twin for a stall, `TestDrills/lines-early-fault-0` and `lines-lossy-0` |
| On a line of 1.3×, a stock viewer on TCP [skips a group](bugs/stock-joiner-on-a-tight-line-skips.md) now and then, when the kernel's BBR pauses. | Use a library. | None: the virtual network has no such pause |
| On a line of 1.3×, a library viewer's failover can [skip a group and take nearly 4 s](bugs/second-copy-just-misses-on-a-tight-line.md). | | `TestASecondCopyThatJustMissesDoesNotBreakThePromiseToResume` |
| On a line of 3× at a busy relay, a library viewer of several tracks [can skip just after joining](bugs/several-tracks-skip-at-a-move-on-a-modest-line.md). | | Not reproduced |
| On a line of 4× with 80 ms RTT and 1% loss, stream delivery [has been seen to skip](bugs/full-rate-viewers-freeze-at-a-move-on-a-lossy-line.md) if the relay or source goes silent late in a group. Some [froze at a move](bugs/viewer-skips-at-a-move-on-a-lossy-line.md) even on 10×. On TCP, one slow repair [spoils the trial](bugs/stream-skips-a-second-copy-that-would-fit.md) of a second copy. | | Not reproduced: `TestAStreamOnALossyLineSkipsNothingAtAStallLateInAGroup` passes on 20 seeds |
| At low latency, the bridge [does not cover a source that dies within about 0.3 s of a failback](bugs/bridge-is-late-after-a-failback.md). With no bridge, any failover [can freeze](../docs/player.md#low-latency). | | "the bridge covers a source that fails at once after a failback" |
| The bridge shows the source that was left for about 1 s after a planned change to a lagging stock source, and at a stall of the viewer's line while an ordinary source is taken. A viewer who joins under the slate has no bridge until that ends. `sourcechange` once named three sources within 0.4 s. | | None: found by reading, or seen once |
| Between encoders that share no clock, a bridge [begins with a still](bugs/player-repeats-pictures-between-two-encoders.md) of 0.5 s or more. | Lock the encoders. | None |
| The web player plays sound that is [multiplexed over 8 s from its picture](bugs/player-drops-pictures-when-sound-trails.md), or over 2.5 s by a stock source, out of step by that much. With a smaller offset, the earlier track can be that much over the budget. | | "a stock source's sound that is multiplexed 3 s behind its picture is in step" |
| If its rendition dies, and is the lowest or has no sound beside it, the web player [freezes for 2 to 6 s](bugs/player-freezes-when-its-rendition-dies.md). | Run a standby. | "leave a rendition that dies in time, with no sound" |
| Browsers [lose groups numbered from 2^53](bugs/browsers-cannot-read-negative-timestamps.md), and stock players lose those with negative timestamps. | Use `hitless publish`, which sends neither. | "whose group numbers are over 2^53" |
| If a stock viewer's line collapses, a group is reset part-way, or arrives over the budget. | Use a library, or show a group only once it has finished. | `TestAStockViewerWhoseLineCollapsesGetsOnlyWholeFreshGroups` (the reset) |
| On QUIC, a stock application that reads late [gets stale groups](bugs/lagging-stock-application-on-quic-reads-old-groups.md). | Check ages in the application. | `TestAnApplicationThatLagsReadsNoGroupAfterItsDeadline` |
| On WebTransport, a stock page that is held [can take a cut group for whole](bugs/held-stock-viewer-takes-a-cut-group-for-whole.md). | Use a library. | None |
| On WebTransport, Firefox 157 [shows no code](bugs/firefox-shows-no-code-for-a-reset.md) for a refusal. | Read the notices. | None: the fault is Firefox's |
| On a 300 kbit/s line that queues three packets, a QUIC viewer of 64 kbit/s once skipped a group. Its first three groups still come 0.3 to 0.7 s late. | Use TCP there. | Not reproduced (the skip) |
| After a skipped group, the stock player's sound can [stay a second or two out of step](bugs/stock-players-sound-is-out-of-step-after-a-skip.md). | Reload the page. | "moq-watch keeps its sound in step after a skipped group" |
| If a crashed relay's reset is lost, a stock viewer on TCP [learns of the crash only from its own keep-alive](bugs/stock-viewer-learns-of-a-crash-late.md), after 15 s with Go's defaults. | Give the relay [a transmit queue](../docs/deployment.md#kernel-settings) that holds every close, and reconnect when groups stop. | None: only the client can act |
| If all of a viewer's listed relays fail and one returns, a viewer from a crowd of thousands can take [a minute or more to find it](bugs/long-list-of-silent-relays-is-searched-late.md#crowds) (P2). With no crowd, about one such outage in 500 takes 3 to 7 s. | | `TestACrowdFindsTheFirstOfManySilentRelaysToWakeWithinThreeSeconds`, for a crowd |
| Behind a NAT that [forgets a flow](bugs/a-forgetful-nat-loses-the-spare.md) in under 8 s, a move from a silent relay takes about 0.4 s longer. From 2,000 viewers a relay that limit rises, to 25 s at 6,250. | | `TestAViewerBehindAForgetfulNATMovesAsFastAsAnother` |
| On busy cores, a viewer with a budget of 3 s can [skip a group and resume after up to 3.5 s](bugs/judge-accepts-a-late-resumption.md) (P2) when a source that leads by 400 ms stalls. | Use the default budget. | Any run of `test/promises`, now and then |
| [The fixed age](fixed-age.md) leaves P2 only 0.1 s of slack. With sources 130 ms behind their groups' nominal ends, 55 resumptions once took 3,004 to 3,017 ms. | Set a lower `age`, though 2.8 s freezes a few viewers at a full edge. | None |
| When a second fault follows within a second, a viewer can [resume over 3 s after the first](bugs/judge-accepts-a-late-resumption.md) (P2): once after 3.4 s, and 4 s on HLS. | | `TestSequences/second-fault`, `TestPromises/three-at-once`, now and then |
| [Seen once each under random faults](recorded-check.md#twenty-seeds-on-7eec8a9d): resumptions up to 1.3 s late, an edge that stayed on a standby, and a route that outlived its source by over 10 s. That last [came again](independent-check.md#the-check-moves-into-the-tree), for a source that died while its relay could not send. | | Not reproduced |
| With a line-up too, single frames of sound once came 1.4 s late as viewers moved to a standby beyond a cut. | | `TestSequences/hands-over-to-a-listed-standby-beyond-a-cut`, now and then |
| A joiner's first group, at the very end of its budget, once had its early frames withdrawn. | | Not reproduced: seed 77130 of `wide` |

## Slow links

| What happens | What to do | Test |
|---|---|---|
| On a link of under 1.5×, a failover can [take over 3 s and skip three groups](bugs/failover-on-a-narrow-link-resumes-late.md). A source that sends whole groups at once needs 2×. At those limits, about [one simulated run in 3,000](narrow-kinds.md#a-later-sorting) resumes late. | Give links 2.5× | `TestFaultsThatLeaveNoTimeToSpareBreakNoPromise` |
| On a lone source's uplink of 1.5×, a partition makes the far side [resume after 3 to 5 s](bugs/publisher-fills-its-uplink-with-its-own-copies.md), and only one side is served. | Widen the uplink, or run a standby | `TestNoSingleFaultOnANarrowUplinkBreaksAPromise` |
| On a link of 1.33×, a viewer with a budget of 3 s [skipped one more group](bugs/backlog-on-a-narrow-link-costs-a-fresh-group.md) after a lone source's stall, at 2 phases of 8. | Use the default budget | Not reproduced |
| If a link of a lone source's ingress falls under 1×, and its uplink has no room for a second copy, the source [stays for the sake of that relay's other viewers](bugs/source-stays-behind-a-slow-link.md). Those behind the link get `unavailable`. | Run a standby elsewhere | None: `TestThatCopyCostsANarrowLineNothing` demands that it stays |
| If an edge's only link stays under 1×, [a joiner's second track can take 19 s to start](bugs/overfull-link-changes-source-or-wastes-room.md), and the source can change once a minute. | Add a link | `TestAJoinersSecondTrackStartsOnAnOverfullLink` |
| An edge's link that falls to 0.4× late in a group can [freeze its viewers briefly](bugs/slow-link-that-drops-packets.md). | | `TestDrills/faults-slow-links-0` |
| [Overlapping faults](bugs/two-overlaps-resume-just-late.md) can resume just after 3 s: a cut behind a slowed link, a standby dying as a group goes missing, or a new source and its link slowing together. | | `TestASilentCutAfterACutGroupOnASlowedLinkIsMendedInTime`, `TestFaultsThatLeaveNoTimeToSpareBreakNoPromise` |
| [Four faults at once, on a starved edge,](bugs/four-seeds-of-the-sweep-with-events.md) can make viewers of sources with no clock resume late (P2). | | `TestFourFaultsAtOnceOnSourcesWithNoClockAreMendedInTime` |
| Two edges behind a link of under 2× can [take a source each](bugs/two-edges-fill-a-link-with-two-sources.md), and skip groups. | Give links 2.5× | `TestTwoEdgesBehindANarrowLinkDoNotFillItWithTwoSources` |
| If the channel's own count is held up for 1.5 s as an edge gets its first newcomer, that edge [stays on a misaligned source](bugs/cold-edge-starts-on-a-stray-count.md). Viewers who move to or from it get `renumbered` or `unavailable`. | Restart that source when `misaligned` shows | `TestANewcomerDoesNotLeaveItsEdgeOnAStrayCount` |
| If the cached groups take over 1 s to arrive, a relay's first viewer [starts behind live](bugs/first-viewer-starts-behind-on-a-slow-backlog.md). | | `TestATracksFirstViewerStartsAtTheEndOfASlowBacklog`, `TestAFirstViewerBehindASlowLinkGetsItsFirstGroupWhateverTheJitter` |
| An HLS player's first request at an edge that nobody watched, or a standby that is asked before a long budget's first delivery, [brings the whole past](bugs/long-budgets-lose-fresh-groups.md) over a narrow link. On 3×, a first playlist then takes about 5 s. | Widen the link | None: found by reading, and seen on real processes |
| With a slate running, a join at an edge that nobody watched can take down a link of 3× that has a queue of 100 ms. | Widen the link | None: seen on real processes, where the rig's link is not ruled out |
| A joiner behind a link with a round trip of 1.3 s [can lack its first group](bugs/two-saved-scenarios-fail-on-some-seeds.md). | | `TestSavedScenarios/first-viewer-while-a-slow-link-returns`, on about one seed in eight |
| An edge that wakes just as its only ingress pauses [sends over 150 requests in a second](bugs/two-rare-seeds-of-overlapping-faults.md). | | `TestAnEdgeThatWakesLaterAsksLittleToo` |
| Seen once each [on an overloaded machine](bugs/track-stops-on-an-overloaded-machine.md): a signal 0.3 s late, a join 0.14 s late, a starved stock viewer's last group cut short, and a muted track that never returned. | | Not reproduced |
| If an only gateway is starved, viewers [move in vain](long-shots.md) to neighbours behind it. With most of its links slow, a few once froze in simulation. | | None: `faults/starved-gateway.yaml` showed the moves. The freezes are not reproduced. |
| [Seen once each in older builds](seen-once.md): 12 groups of sound skipped at a switch, groups out of order on WebTransport, a restarted relay that kept losing its links, and every channel stopping at an ingress. | | Not reproduced |

## HLS

| What happens | What to do | Test |
|---|---|---|
| With their default timeouts, players [freeze for up to 10 s](hls-viewers.md#what-it-found) when their relay goes silent (P2, P4), and Shaka can stop. | [Use the presets](../docs/hls.md#when-the-players-relay-goes), or put a cache in front. | `TestDrillsWithHLSViewers/edge-silence-defaults` |
| A player of parts that moves within a group, between relays that were already on different sources, can [join their two copies](bugs/parts-of-two-copies.md) (P1). When its relay dies with its source, Shaka can skip the rest of a group. | Use whole segments, or groups of 0.5 s. | `TestAPlayerThatChangesRelayWithinAGroupGetsOneCopy` |
| One segment URL [has two bodies](bugs/one-segment-url-has-two-sources-bytes.md) if two encoders both have the first source's name, or while an edit of the sources' order spreads. | Give each source its own name. | `TestTwoEncodersWithTheFirstSourcesNameShareNoURL` |
| Players of parts [freeze for up to 1.5 s](bugs/shaka-takes-a-gap-for-a-first-part.md) as they leave a relay that is cut off. | Use the presets, or a cache. | `TestPlayersOfPartsLoseNothingAtARelayThatIsCutOff` |
| At a busy edge, a player of parts can freeze briefly with no fault. | Use whole segments. | `TestNoPlayerOfPartsFreezesAtABusyEdge`, on about one seed in 30 |
| Native players, and Shaka at a relay that still has a neighbour, [stay at a relay that is cut off](bugs/hls-viewers-stay-dark-at-a-relay-that-is-cut-off.md) (P2, P4). | Put a cache in front. | None |
| After an outage hls.js can [freeze once more](hls-viewers.md#a-reload-that-just-misses-a-segment), for up to 1 s, or if it is steered for as long as its source trails the other. | | `TestDrillsWithHLSViewers/outage` |
| After an outage that [its relay did not see](bugs/relay-lists-an-unseen-outage-slowly.md), Shaka resumes after 22 s and not 10, and stays that far behind. | Reload the index. | `TestAPlaylistSlidesAtOnceAfterAnOutageThatItsRelayDidNotSee` |
| Without its preset, Shaka [stops for good](bugs/shaka-stops-at-a-long-outage.md) at an outage of over 900 groups, or 30 minutes of usual ones. | [Use the preset](../docs/hls.md#when-the-players-relay-goes). | `TestAPlaylistKeepsItsStartThroughAnHourOfOutage` |
| Without its preset, Shaka that [joins a few groups into an outage](bugs/shaka-that-joins-in-an-outage-never-starts.md) fails to load, with error 1001. | Use the preset, and give it the player. | "Shaka that joins in an outage plays after it" |
| Without steering or a balancer, hls.js [stops when its relay dies](bugs/hls-js-gives-up-at-a-refused-connection.md), since it does not retry a refused connection. With its preset it asks for half a minute. | Set `public-address`, or put a cache in front. | "hls.js with no steering plays on when its relay restarts" |
| If a publisher is stopped over 2 s after its feed, hls.js and Shaka [stand at the last picture](bugs/players-miss-an-end-after-an-outage.md), and never say that it has ended. | Stop the two together. | `TestAPlaylistThatEndsInAnOutageHasALastSegmentToPlay` |
| In an outage, a relay that was not serving the channel [answers 503](bugs/steered-hls-js-stops-at-an-outage.md), if it is a lone relay that has restarted, or the source is not `hitless publish`. A player that is kept there gives up. Steered players are spared, and so are browsers with no cache in front that have seen a gap. | Keep a player on one relay, or use steering. | `TestAPlayerWithNoSteeringOrTagGetsAPlaylistInAnOutage` |
| If a channel's numbering restarts, as with a source other than `hitless publish`, a relay that missed that [refuses the playlist](bugs/hls-playlist-of-a-live-channel-ends.md) with 410. A player that began in Unix time is spared. 410 also comes from a relay that [missed a change to much shorter groups](bugs/periods-in-urls-take-all-of-hls-memory.md), as from over 6.5 s to 2 s. | Reload the index. | `TestAPlayerGoesOnAtARelayThatMissedANewCount` |
| After a failover to a standby with another codec of sound, players [get silence](bugs/hls-js-stops-at-a-new-sound-codec.md) until the failback. They get gaps if their sound is AC-3 or there is no picture. AC-3 also gets 404 at a relay that has seen only a standby without it. | Name the codec in the line-up. Reload the index. | `TestAStandbysSoundThatSilenceCannotReplaceIsGapsUntilTheFailback` |
| If the main sound is MP2 and another language is AAC, [hls.js starts silent](bugs/hls-js-is-silent-beside-another-language-in-aac.md), and Shaka freezes if that language is chosen. | Send AAC for every language. | `TestHLSJSStartsWithMainSoundInMP2BesideAnotherLanguageInAAC` |
| Chromium's own player [has no sound with MP2 or MP3](bugs/chromiums-own-player-shows-nothing-with-mp2.md), and plays nothing of such a radio channel. | Send AAC, or use hls.js or Shaka. | None: seen with the real player |
| A relay that starts [serves an ended playlist's URL as live](bugs/ended-playlist-is-live-at-a-relay-that-starts.md), once the channel is back. | | `TestAPlaylistThatHasEndedStaysSoAtARelayThatStarts` |
| A relay that is cut off just after a channel ends refuses the index. But for two target durations it [gives that end](bugs/cut-off-edge-repeats-ended.md) to a new player that has the index from elsewhere, though the channel may be back. | Reload the index. | None: it arrives as a reload does, which is owed the end |
| At a relay that starts serving a channel, a moq-lite viewer with a long budget [lacks recent groups](bugs/starting-relay-lacks-the-other-sources-past.md) that only the other source has. | | `TestAViewerWithALongBudgetGetsRecentGroupsThatOnlyTheStandbyHas` |
| For 12 s after a lone source, a stock source or an unlocked encoder has restarted, or its ingress has, a relay that starts serving HLS [lacks older segments](bugs/hls-player-gets-404-at-a-relay-with-other-viewers.md). So it does if the past takes over 0.6 s to come. A player that moves there gets 404 for them: hls.js skips, and Shaka can stop (P2). | Leave 15 s between restarts. | `TestARelayThatRestartsKeepsTheSegmentsOfItsLoneSource` |
| If that player moves again within 10 s, or that relay restarts, its [playlist's start goes back](bugs/playlists-start-goes-back-after-a-short-one.md). No segment changes its number. | Leave 15 s between restarts. | `TestAPlaylistStartsNoEarlierAfterAVisitToAShortOne` |
| With 8,000 HLS players among 25,000 viewers a relay, a region [collapsed and stayed so](bugs/a-region-with-hls-players-collapses.md) once slow hosts or a crash filled the other relays. Its libraries on QUIC got no more groups either. [A site of four](site-on-real-machines.md) now climbs out of that, but the region has not run again. | Put a cache in front. | None: seen in `scale/region-hls` |
| A relay that restarts into an overload, or behind a slow link beside a standby that has just started, can [list a gap for a segment that it had listed](bugs/restarted-relay-lists-a-gap-for-a-segment.md) (P1). When every edge of a small site restarted, that struck 15 to 48 of 500 players. After a paused source's backlog, a restarted relay once did the reverse. | Restart relays one at a time. | `TestARelayThatRestartsListsNoGapForASegmentThatItHadListed`. The reverse was in seed 7304 of `wide`. |
| A late group [is a gap only at a relay that was asked meanwhile](bugs/playlist-depends-on-who-asked.md), so two relays' playlists can differ. | | `TestAPlaylistIsTheSameHoweverOftenItWasAskedFor` |
| Just after a channel starts, or starts again, a new player waits for three segments. That is up to 3.3 s longer than the recorded check allows. | | None: seen in seeds 880001, 880003, 920005 and 920010 of `feeds` |
| GStreamer [plays later by the length of each outage](bugs/gstreamer-aborts-at-a-gap.md) on a channel with AC-3 or AV1. | Start it again. | None |
| hls.js in parts, behind the cache, gives up after a host's stall of about 5 s. It once [did not reach the end of a programme in parts](bugs/hls-js-never-ends-a-programme-in-parts.md), on a loaded machine. | Allow it more than two retries. | None |
| hls.js loses 2 to 4 s of subtitles at each change of pathway. Players of parts stall briefly when a stand-in begins. | | None: seen with real players |
| At 5 fps, or around a held picture, [parts are under 85% of their target](bugs/part-outlasts-its-target.md), which Apple's players may refuse. | Use whole segments. | None |
| Playlists bend four rules: an update can be 4 s late, a new size or codec has no discontinuity, a segment can exceed the target duration if it has no declared period or a keyframe came late, and the first playlist can have under six segments. On the later steering pathways, which native players are not given, they also stand still in an outage. Apple's players are untested. | | `TestAChannelsFirstPlayerGetsSixSegments`, `TestAChangeOfPictureSizeHasADiscontinuity`, `TestAPlaylistMovesWithinOneAndAHalfTargetsWhileItsSourceStalls` |
| The packaged cache passes on all requests that come together just as a segment's redirect expires. Those for a new segment share one. | | None: seen in `cdn.test.ts` on a busy machine |

## Recordings and MPEG-TS out

| What happens | What to do | Test |
|---|---|---|
| A recorder that [starts before its volume is mounted](bugs/recorder-writes-under-an-absent-volume.md) records beneath it, and what it saved stays there. If the volume has no recording yet, it then saves nothing, and `/healthz` fails. | Start it after the mount, or restart it. | None: such a volume is like another store |
| A backup that is [unpacked over a new recording](bugs/backup-hides-a-new-recording.md) hides that recording, and stops `--keep`. | Restore only into an empty place. | `TestABackupThatIsUnpackedOverANewRecordingHidesNoneOfIt` |
| If the store is full while a channel gets a new count, and a partner restarts and reaches the store first, a recorder drops its backlog. With two new counts, the recording can be out of order, and repeat. | Restart no recorder while the store is failing. | None: seen on real processes |
| If a store dates objects by the start of their upload, a slow upload of another source's copy [replaces a listed segment](bugs/late-copy-replaces-a-recorded-segment.md) after a recorder's restart, or at one that had not read that folder. | | `TestASlowUploadReplacesNoCopyThatWasListedBeforeARestart` |
| A listed gap [is filled](bugs/recordings-gap-is-filled.md) from the backlog of another recorder than the one that listed it. A browser's silence is replaced by sound that is 4 to 11 s late. | | `TestAGapStaysWhenAPartnersBacklogDrains`, for the first |
| A recording [lists an outage after 32 s](recording.md), where 2bde6d45 took 10. So a programme that ends early ends 32 s after its `end`. | | None: a late feed looks the same until then |
| Two recorders of separate encoders can [mix their copies](bugs/two-recorders-repeat-pictures.md) while both drain a backlog, and so repeat pictures. A run's file has no checksum, so a wrong digit in it can misdate or hide a recording. | | None: found by reading |
| With `encoders: separate`, stopping one of two recorders within two groups of the other's return [can leave a gap of one group](bugs/two-recorders-repeat-pictures.md). | Leave 10 s between their restarts. | None |
| If one recorder saves the slate, and its partner saves the programme over 1 s later, the recording [lists the slate](bugs/late-copy-replaces-a-recorded-segment.md). | | None: a listed copy must stay |
| ffmpeg's `-ss` into a recording gives nothing. GStreamer stops at an outage that comes while it plays. Browsers [stop at another codec of picture](bugs/players-stop-at-another-codec-in-a-recording.md), or in a span that is mostly AC-3. | Choose the span with `start` and `end`. | None: seen with real players |
| A recorder's downloads share 256 MiB, so about 170 slow readers of 1.5 MB segments bring 503. A cue that is no break, announced just before a recorder restarts, is probably lost. | Put a cache in front, and run two recorders. | None: found by reading |
| On a local folder, a recorder with [a wrong clock](bugs/recorder-wrong-clock.md) that begins a channel's recording dates it wrongly, until a partner with a right clock joins. | Run NTP. | None: there is no third clock |
| Of two recorders with different `--keep`, the shorter removes the other's past. `--keep` frees nothing in a versioned bucket. | Give both one value, and have the bucket expire old versions. | `TestARecorderRemovesNothingThatItsPartnerKeeps`, for the first |
| A recording's [target duration rises](bugs/recordings-target-duration-rises.md) for a much longer period. A single long group's length is understated, for players that began before it. | | `TestATargetDurationOutlastsALongerPeriod`, for the first |
| With `--keep`, a browser's `start=` playlist drops `EVENT` when its start expires. | | `TestABrowsersEventPlaylistOutlastsKeep` |
| In a run that 2bde6d45 began, a late copy of the programme [can still replace a listed slate](bugs/upgrade-lists-the-slate-in-a-recorded-programme.md) or a shorter group, until the channel's count changes. | | None |
| After a seek backwards, hls.js [can stop at an outage](bugs/hls-js-stops-at-a-gap-in-a-recording.md) that came after it loaded a recording's index. | Seek again, or reload. | None: the fault is in hls.js |
| hls.js seeks for ever if it is sent to 0 in a `window` that is longer than the recording. | Seek to 0.05 s, or use `start=`. | None: ffmpeg's playlists hang it too |
| When an output restarts with other sound, GStreamer's `playbin3` or a fixed pipeline that stayed tuned [has none](bugs/new-map-keeps-its-version-after-a-restart.md), though the map has a new version. | Tune again. | `TestPlaybin3HasTheSoundOfAnOutputThatRestarts`, where GStreamer is installed |
| After a failover to an encoder that multiplexes its tracks over 2 s further apart, MPEG-TS out is [out of step for 2 to 4 s](bugs/output-parts-trailing-sound-from-its-picture.md). | Multiplex both alike. | None: `TestTracksStayInStepAtASourceThatSendsThemOtherwiseApart` bounds it |
| MPEG-TS out [plays tracks that come over 8 s apart out of step](bugs/output-parts-trailing-sound-from-its-picture.md). So it does for up to 20 s if it starts while only some tracks have come to a step of 2 to 8 s. With E-AC-3 at 3 Mbit/s, [two frames leave late](bugs/thin-picture-is-late-beside-dense-sound.md). | | None |
| MPEG-TS out [changes its rate](bugs/pcr-runs-fast-after-a-change-of-delay.md) faster than the standard's 0.003 ppm a second if its encoder is over 30 ppm from the machine's clock, or after several small steps in the feed's delay. A [pause of 2 s](bugs/paused-output-sends-stale-pictures.md) loses 1.7 s of pictures, and cuts a group short. A restart, which a new token needs, loses 0.7 to 2.1 s. | | None |

## Sources with no clock

`timing: guess` or `--dev` lets these in. By reading, a secured mesh also falls back to guessing when a source's frames contradict its declaration. [Timing](../docs/timing.md) explains what to declare.

| What happens | What to do | Test |
|---|---|---|
| Stale sound is served if it is [truncated and late](bugs/sound-that-is-cut-and-late-passes-for-a-mute.md), [behind a video backlog](bugs/backlog-of-sound-passes-for-live-after-the-videos.md) or [on a lagging standby](bugs/uneven-sound-hides-that-a-standby-trails.md). | Declare a clock | `TestSoundThatIsCutAndFallsBehindWithItsVideoIsOld`, `TestTheBacklogOfSoundWithoutTimestampsIsOldThoughTheVideosCameFirst`, `TestSoundOfAStandbyThatFallsALittleBehindKeepsItsAge` |
| A late source's [uneven groups](bugs/uneven-groups-without-timestamps-hide-lateness.md), [whole groups](bugs/whole-groups-without-timestamps-teach-no-pace.md) or [segments](bugs/segments-without-timestamps-never-play.md) are served stale. Segments can be lost too. | Declare a clock | `TestALateSourceWithoutTimestampsWhoseGroupsGetShorterKeepsItsAge`, `TestASlowSourceWithoutTimestampsWhoseGroupsGetShorterKeepsItsAge`, `TestASourceThatIsLessThanAGroupLateKeepsItsAgeAtASceneCut`, `TestALateSourceOfWholeGroupsKeepsItsAgeAfterAnUnevenStart`, `TestSegmentsWithoutTimestampsKeepTheirAgeWhenTheirSourceFallsBehind`, `TestSegmentsOfSeveralGroupsWithoutTimestampsPlay` |
| Lag goes unnoticed in [single frames other than video](bugs/late-single-frames-pass-for-a-rest.md), in [a source's first 2 s](bugs/late-source-without-timestamps-is-served-over-the-budget.md), and in [a stalled source's last picture](bugs/stalled-source-opens-with-an-old-group.md). | Declare a clock | `TestLateSingleFramesOfSoundWithNoClockKeepTheirAge`, `TestAStalledSourcesLastSinglePictureIsNotServedAsFresh` |
| Groups are lost for up to 20 s after [still video](bugs/groups-after-a-rest-are-lost.md), [an opening backlog](bugs/opening-backlog-is-dated-before-its-end.md) or [a backlog of whole groups](bugs/backlog-of-whole-groups-is-dated-a-group-too-young.md). | Declare a clock | `TestAnUndeclaredScreenGoesOnAfterALongStill`, `TestABacklogOfSinglePicturesWithoutTimestampsIsOld`, `TestASourceWithoutTimestampsPlaysAfterAnOpeningBacklogAtFourTimesItsPace`, `TestSourcesAreDatedRightWhateverTheirFramesAndTimestamps` |
| Groups are dated too old, and can be lost, after [an early stall](bugs/backlog-teaches-a-young-track-its-pace.md), [a stalled start](bugs/backlog-after-a-stalled-opening-teaches-a-short-period.md), [a reconnect](bugs/true-timestamps-are-dated-too-old-after-a-reconnect.md) or [a held-up partner's crash](bugs/track-stops-on-an-overloaded-machine.md). | Declare a clock | `TestASourceWhoseFirstGroupsAreAllHurriedIsLive`, `TestLiveGroupsAreOnTimeAfterTheBacklogOfAStalledOpening`, `TestTrueTimestampsGiveTrueAgesWithAStallAndAReconnect`, `TestASurvivorIsServedAfterItsPartnerWasHeldUpAndCrashed` |
| If its sender is held up in its first seconds, a lone source can be [dated too old](bugs/track-stops-on-an-overloaded-machine.md): a budget of 3 s skips groups, or a late source stays dark beyond its 20 s. | Declare a clock | `test/promises`, only on an overloaded machine |
| A source [can lose its second group](bugs/two-saved-scenarios-fail-on-some-seeds.md) at a starved ingress. | Declare a clock | `TestSavedScenarios/unstamped-whole-groups-outlast-jitter`, on about one seed in eight |
| A source whose frames contradict its declaration is guessed at, even in a secured mesh, and so has all of these bugs. | Correct it when `contradicted` shows | None: found by reading |
| Single-frame groups are lost when they [slow down](bugs/single-frames-that-lower-their-rate-go-dark.md) or [reconnect](bugs/single-frames-are-dark-after-a-reconnect.md), two-frame groups when they reconnect often, and a standby's when they [get longer](bugs/standby-goes-dark-when-groups-change-length.md). | Declare a clock | `TestSingleFramesThatLowerTheirRateAreDelivered`, `TestSingleFramesThatHaveOnlyComeAsABacklogAreNotLateWhenTheyReturn`, `TestASourceWithNoClockPlaysAtOnceAfterManyReconnects`, `TestAStandbyWhoseGroupsGetLongerWithNoMoreFramesPlaysOn` |
| A source once [stayed dark](bugs/clockless-source-stays-dark-after-its-ingress-paused.md) for 7 s or more after its ingress had paused for 14 s. | Declare a clock | Not reproduced in 184 runs of `TestSequences/ends-as-an-ingress-pauses` |

## The project's own checks

| What happens | What to do | Test |
|---|---|---|
| `test/promises` skips a run whose breaches lie near three hiccups of its own timers. `hls-steering.test.ts` skips an interruption on a starved host. | Run them on an idle machine. | None |
| Tests in real time can fail on a shared host. `TestFloodOfRequestsFromACacheIsServed` once missed its 30 s, and a stall in the relay is not ruled out. | Give them idle cores. | Not reproduced |
| Five drills keep the promises but miss a target: `last-resort`, `narrow-link`, `tight-links`, `viewers` and `successors/pair`. `starved-edge`, `starved-failover` and `real-bitrate` may. | | `TestDrills` |
| The published runs of the region and of full size gave relays 1 Gbit/s, not the scenarios' 750 Mbit/s, and the machines whose hosts had withheld least. | | None |
| CI runs only some of the faults on real processes. A plain `go test` also skips the floods, the Rust client without `moq`, GStreamer's cases where it is absent, and cases that need idle cores. | See test/promises/README.md. | None |
| The drill's judge lets a third change of source by, owes nothing to a line that is slower than the bitrate, and forgives a stock viewer a whole burst when its relay dies. The simulator's demands no taken source during a slow link, a starved relay or a drain. | | None |
| The simulator makes takes that the command refuses, of a source over 1 s behind. Viewers then wait over 3 s, so about one seed in 2,500 of `-takes` fails. | | None |
| `TestViewersStayOnTheStandbyUnderManualFailback` fails one seed of `-operated 300`, in which both sources are out and the return is as documented. | | None |
| Under the race detector, the client's tests of names can crash Go's runtime, in a timer of virtual time. So CI does not run them there. | Run `scripts/test race_names`. | The tests that use `inZone`, now and then |
| [Several eased checks](eased-checks.md#since-2bde6d45) are only partly restored. An overfull site's restart is allowed 140 breaches and not 100, half a site's pause 200 and not 150, HLS on a tiny port 12 of P3, and HLS at a full edge's crash 330 of P2 and not 250. [Some others](eased-checks.md#still-looser) follow a changed rule. [Other seeds break the last two](bugs/a-site-short-of-packets-stays-dark.md). Marks in the world's `sweep` whose seed can pass are `Sometimes`, so a fix there goes unnoticed. | | None |
| The simulator's judge [leaves the events' bytes out](bugs/four-seeds-of-the-sweep-with-events.md) of a narrow link's load, so it can demand too many groups of a very thin channel. | | `TestALinkThatIsJustTooSlowCarriesMostGroupsBesideEvents` |
| [The recorded check](../test/recorded/README.md) is not run by CI, and had six rules changed after failing runs. Its 17 strictest rules have no planted faults to test them. It has no loss on TCP, no Firefox, and at most 740 viewers. It counts breaches when a drain times out on a client that has no other relay. | | None |
| A drill's one forwarder carries under 900 Mbit/s, so `full-ports.yaml` skips groups on one machine. | Use several machines. | None |
| On a narrow uplink in a partition, a source shows as stalled on the side that it has left. | | `TestNarrowUplinks`, now and then |
| Never run: the container, the units [under systemd itself](first-runs.md), RTMP from anything but ffmpeg and GStreamer, hardware encoders, HE-AAC from a real encoder or in a browser, real teletext, Safari, Apple's players, phones, and the player's H.265 decoding. | | None |
