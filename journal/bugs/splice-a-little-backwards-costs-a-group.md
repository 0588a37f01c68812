# A splice that sets the times back a little costs a group of each track (partly open)

**Found by** a tester of the libraries and connectors.

**How it showed.** The times of a UDP feed with B-frames stepped back by 0.4 s, at both receivers. Video lost the group with the step, and had none for 6 s, with `unavailable` for the last 50 ms. Sound lost the group after next, and had none for 5.6 s.
With the last release the same splice, without B-frames, left both tracks `unavailable`.

**Cause.** Every later keyframe is 0.4 s before its boundary. The first passes for a scene cut, so `hitless publish` finds the boundary missed only after it, and needs two more to [move its grid](moved-keyframes-darken-a-channel.md).
With B-frames, a group whose pictures change length stays open until the next keyframe, so the miss dropped it as one that had lost its end.

Numbers go by timestamps, so the new boundaries are 1.6 s later than the old ones. The group of sound that is open at the move lasts 3.6 s, which is over the budget.

**Fix.** A group whose times stood still, and which holds the next keyframe, is finished at the miss (`steppedBack` in `internal/clients/grouping`). That keyframe also counts towards the search, so the first moved group is sent as it is made.
Held back, it came too late for the viewers of a lone source. With real processes, one source or two, and steps of 0.4 and 0.12 s, viewers got every group of video, with a wait of 3.5 to 3.9 s and no signal.

**Tests.** `TestASpliceALittleBackwardsKeepsTheGroupOfPicturesThatItIsIn` and `TestTheFirstGroupAfterASpliceBackwardsIsSentAsItIsMade`. `TestASpliceALittleBackwardsLeavesNoLongWait` is marked as expected to fail.

**What is open.** Video lacks the 1.6 s between the old boundary and the new, and sound loses its long group. If the moved keyframe has the next number, sound loses nothing and video skips that number.
If the step falls on a keyframe, ffmpeg changes its time, so it cannot count, and the first moved group is still held back.

**Why one group cannot be saved whole.** A receiver that starts after the splice has only the timestamps, so both must number by those. Keyframes at 10, 11.6 and 13.6 s then get the numbers 5, 5 and 6, and number 5 stands for 3.6 s.
That group is either too long for a default budget, or has a hole. Sharing the 1.6 s out over later groups would give one number to different media at the two receivers.

**Weighed, and not built.** Ending the sound's group on the old grid would lose 1.6 s of it and not 3.6 s. But no skipped number would show the hole, and browsers play sound end to end, which would put it ahead of the picture.

**Narrowed since.** Where the publisher sees the step itself, it [shifts the times](../numbering.md) and nothing is lost (`TestAStepInAFeedThatFlowsOnCostsNothing`). ffmpeg hides the step, so the marked test stays for feeds that pass through it.
