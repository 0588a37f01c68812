# Groups that an undeclared source means to be short are lost (partly open)

**Found by** a tester who read the fix for [short groups](undeclared-short-group-passes-for-whole.md), which caused it. It was never released.

**How it showed.** Stock `@moq/net` sources sent 13 kinds of track and six kinds of ending to this build and to the last release, on lite-04 and lite-05.
Only this build lost groups, and only from sources that finish a group straight after its last frame:

- a programme's last group, if the publisher then hung up without finishing its track;
- the last sound before each brief mute, in groups of 0.1, 0.2 and 1 s;
- a screen's last pictures before it went still, and short captions, every time that the next group began on the usual grid.

A tester of the core later found one more: the first group of a screen that fell to two pictures, 1 s apart. Other variable frame rates and changes of scene lost nothing. Nor did a source that finishes a group when it begins the next, as moq's browser publisher does.

**Cause.** `guess/tail.go` took a hang-up for proof of a cut, though a source that dies finishes no group. It also forgot after seven groups that the source's count varies.

**Fix.** A hang-up cuts nothing. Nor is a group cut on a track whose period is under 250 ms, or if two others were short within 5 minutes. Two frames leave no hole if the next follows at their step.

**Tests.** `TestAGroupThatIsMeantToBeShortIsDelivered`, `TestAnUndeclaredScreenThatFallsToAFewPicturesAGroupLosesNone`, `TestASourceThatOftenFinishesGroupsEarlyIsBelieved` and `TestRareShortGroupsOfAnUndeclaredSourceAreAllSkipped` in `internal/core`.

**Cost.** A lone source's group that really was cut passes for whole in those three cases.

**What no relay can tell.** Two such groups are lost before the source is believed, and every one if they are more than 2.5 minutes apart. Take a source of 50 frames every 2 s that finishes group *n* after 15, and begins the next on time.
In one history its picture went still, and 15 frames were all that there was. In the other it lost 35. Timestamps, numbers, arrivals and the stream's clean end are the same, and the relay doesn't decode pictures.
A standby that is just as short settles nothing, since one fault in the feed that they share cuts both. The first history needs the group delivered and the second needs it skipped.
A wrong group counts for worse than a skipped one, so it is skipped. `TestTheFirstGroupsThatAreMeantToBeShortAreDelivered` is marked as expected to fail, and its first short group is the one that `TestAnUndeclaredLoneSourcesShortGroupIsSkipped` must skip.

Such a source loses nothing if it finishes each group when it begins the next, or publishes with the Go library and a period.

**Since each track has [one clock](../one-clock.md).** A track that is declared to rest loses none: `TestEveryFinishedGroupOfATrackThatRestsIsWhole`. One with a period and no `rests` loses every such group.
