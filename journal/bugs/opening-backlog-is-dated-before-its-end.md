# A backlog that outlasts the opening 40 ms is dated before its end (partly open)

**Found by** the developer who fixed [a stalled source's opening group](stalled-source-opens-with-an-old-group.md), in virtual time.

**How it showed.** An undeclared source was stalled within a group when its ingress first heard it, and sent 10 s of backlog 7 s later, at 0.2 ms a frame. A group was delivered 5.25 s old, with a budget of 4 s.

**Cause.** The ingress has seen no frame on time, so only the backlog's end dates it. Its groups waited 40 ms for that, and were then dated by the newest frame so far.

**Fix.** They go on waiting while frames come over 10 ms sooner than their timestamps say, for at most 1 s (`noteGain` in `guess/opening.go`).
If the source fell silent straight after its first frames, they wait for up to 10 s.

**Tests.** `TestTheBacklogOfASourceThatWasStalledWhenFirstHeardIsOld` and `TestABacklogWithTimestampsThatTakesSecondsIsOldThoughNoGroupCameBefore` in `internal/core`.

**Cost.** A joiner's first group waits for the end of such a burst, and 40 ms more.

**Without timestamps**, a tester saw a group delivered 8.8 s old by real processes on busy cores, in `odd-ingress-restarts-in-a-stall`. While no pace is known, groups that come out of a silence together, at under 8 ms a frame, are now dropped as undatable (`noteBlindBacklog`).
That goes on for 1 s, and then while they come without a break, for at most half as long as the silences.
The first waits until 0.2 s after its last frame, to see whether others follow. The backlog's newest whole group is dropped too, though it may be fresh. Bursts that repeat evenly are [segments, and are played](segments-without-timestamps-never-play.md).
Live frames of under 8 ms pass for such a backlog too, until their pace is known.
The tests are `TestASlowBacklogWithoutTimestampsIsOldThoughNoGroupCameBefore`, `TestABacklogWithoutTimestampsAtTenTimesItsPaceIsOldThoughNoGroupCameBefore` and `TestABacklogWithoutTimestampsThatTakesOverASecondIsOldThoughNoGroupCameBefore` there, and `TestABacklogOfWholeGroupsIsNotFreshThoughNoPaceIsKnown` in `internal/core/ingress`.

**Still open.** With timestamps, a backlog can be served old if it is the first that its source sends and takes over 1 s, or if it takes over 10 s or comes at under 1.33 times its pace. These have no test.
A longer wait for the first would hold up every joiner of a healthy source on a thin uplink, whose current group arrives the same way.
Without timestamps, a backlog of 8 ms or more a frame arrives just as live video of up to 125 pictures a second does, and one of groups of up to four frames as captions do.
Such a backlog can be served old, or leave the source dark afterwards. `TestASourceWithoutTimestampsPlaysAfterAnOpeningBacklogAtFourTimesItsPace` is marked as expected to fail.

**Tried.** Without timestamps, counting the burst as open while a group's frames come under 2 ms apart. That dated such backlogs rightly up to 1 ms a frame, but the simulator's `leader-stops-in-its-first-group` then served a group 4.34 s old.

**Since each track has [one clock](../one-clock.md).** With media time the marked test passes in `TestWithMediaTime`, and any opening backlog is waited for for 10 s: `TestABacklogThatIsTheFirstThatASourceSendsIsOld`. With only a period, so is one that follows a stall. One that is the first thing sent looks like a period that is too long, and stays open. So does one that takes over 10 s or comes at under 1.33 times its pace, which is a source that is late when it connects.

**With a line-up's period,** `TestABacklogThatOpensAListedTrackIsOld` has a source that connects 11 s behind. Its first group was served 9 to 13 s old in all but the fast cases with media time.

| Clock | Fixed | How |
|---|---|---|
| Media time | Any length, from 1.25 times its pace | A group that ends while the source is still gaining time is dropped, until one has ended at its own pace (`catchingUp`). |
| Only the period, in the URL too | From 6 times its pace | Frames under 8 ms apart in the opening burst no longer contradict the period. |

The cost: a stock source that connects in mid-group, on an uplink of under 1.33 times its bitrate, loses its groups until it has caught up, though some were fresh.

**What no line-up can close.** Without media time, a backlog at three times its pace is the same bytes at the same times as a live source whose stated period is three times too long, and that must play.
Believing the line-up for 20 s dated every backlog from twice its pace, and kept such a source dark (`TestOnlyPicturesAndSoundWithNoClockAreRefused`).
With media time, a slower backlog shades into a source that was late from its first frame, which no relay can see. Those cases are marked.

**Narrowed since, with no line-up.** Where the age is in doubt, the ingress now waits for evidence.

| Clock | What it does | Fixed | Cost |
|---|---|---|---|
| Media time | A group that ends while its source gains time waits 0.2 s, and is dropped if the gain goes on | From 1.1 times its pace, if it ends within a minute | A source whose timestamps run over 5% fast can be dark for its first minute, unless it has a period |
| Only a period | While every group so far has come too soon, they are dropped for up to 10 s (`Hurried`) | One that ends in that time, such as 11 s at three times its pace | A source whose period is stated too long starts 10 s late, once at each ingress |

The tests are `TestABacklogThatOpensATrackIsOldWithNoLineup`, and two more cases of `TestABacklogThatOpensAListedTrackIsOld`.
What is left has a twin that must play: a longer backlog is a wrong timescale or period, and one within 5% of its pace is a source that is late for good.

An independent test of that change found that a source whose period is too long played two groups, and was then dark for 7 to 9 s. That was never released.
The wait now applies only until a group has been passed on: `TestAPeriodThatIsStatedTooLongDoesNotStopASourceThatPlays`. So a backlog whose first group passes before the period is contradicted is served as before.
