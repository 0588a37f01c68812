# Groups after an undeclared source's rest are lost (partly open)

**How it showed.** A stock source rested while none of its other tracks flowed, and its numbers then went straight on.

| Source | Rest | Lost | In the last release |
|---|---|---|---|
| lite-04, a frame a group, every 0.5 or 1 s | 5 or 6 s | The first group | Nothing |
| The same, every 1 or 2 s | Under four periods, more than once | 20 s | Not measured |
| Sound, a frame a group, every 100 ms | 5 s | The first three or four groups | The same |
| Video on lite-04, or with timestamps in milliseconds | A still picture of 3.4 s | 20 s | The same |

**Found by** testers who compared ordinary sources on this build and the last release. The second row was found by the tests of the fix.

**Cause.** The first groups after a silence were dated at once, as if it had been a stall, and a date that has gone out can only be made earlier.
Brief rests of single frames were added up as if the source had slowed. Video was dated by its numbers, which had stood still.

**Fix.** A stall's backlog comes faster than real time, so the ingress waits to see (`guess/doubt.go`, `ingress/withheld.go`). It tells the feed nothing meanwhile, if the older date would leave under 0.5 s of the smallest budget.

| After | It was a rest if | Wait |
|---|---|---|
| Single frames of 250 ms or more | The next doesn't come early | 0.9 periods, and at most 1.1 s |
| Frames of sound | They keep their usual pace | 0.3 to 0.4 s |
| A group that lacks over a tenth of its frames | The next one's keep their usual pace | 0.4 s |

One long step between single frames is a pause, and only two running are a slower pace. The period that a backlog must beat is the one from before the silence.

**Tests.** `TestTheFirstSingleFrameAfterARestIsDelivered`, `TestTheFirstFramesOfSoundAfterAMuteAreDelivered`, `TestAnUndeclaredSourceGoesOnAfterAStillOrAMuteWithinAGroup` and `TestBriefRestsOfSingleFramesDoNotAddUp` in `internal/core`.
`TestABacklogIsNotTakenForARest` and `TestSoundAfterABriefMuteIsNotHeldBack` are their controls.

**Cost.** The wait. In a pair, a single picture whose older date is within 0.5 s of the budget can still be passed over for the next, while the other source is waited for.

**What no relay can tell.** A lite-04 source sends 15 of its usual 50 frames, finishes the group, is silent for 3.4 s, and goes on at its pace with the next number. In one history its picture was still, and what follows is new.
In the other it cut the group and fell 2 s behind, and what follows is over the budget. Frames, numbers and times are the same. Freshness wins for a track whose name begins with `video`, as for [single frames](late-single-frames-pass-for-a-rest.md), so that screen is still dark for 20 s.
`TestAnUndeclaredScreenGoesOnAfterALongStill` is marked as expected to fail, and the simulator's `short-group-and-lag-are-no-still-picture` is the other history.

The same holds for single pictures that rest. The cases `video/rests=true` of `TestABacklogOfSinglePicturesWithoutTimestampsIsOld` are marked too, and `TestVideoOfSingleFramesThatFallsBehindIsLateUntilItHasKeptPace` is their other history.

That takes opaque payloads. [Video whose catalog says where its timestamps are](browser-screen-is-dark-after-a-still.md) has none of this.

Any other track is believed, and so is video whose timestamps cover the silence. If those are times of sending, a cut and a lag within one group then pass for a still.
On lite-05, a still that leaves its group nine tenths of its frames is read as a lag. Even timestamps excuse up to three quarters of a period.
Believing them beyond that was tried, and dated groups 1.9 s too young when timestamps jumped in a backlog, and 8.5 s when they were times of sending (`TestAStepInTimestampsWithinABacklogLeavesLaterGroupsOnTime`, `TestSourcesAreDatedRightWhateverTheirFramesAndTimestamps`).

**Since each track has [one clock](../one-clock.md).** With media time, what is marked above passes in `TestWithMediaTime`. It stays open only for a track with no clock, which a secured mesh refuses.
