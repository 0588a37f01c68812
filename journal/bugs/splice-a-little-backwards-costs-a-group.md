# A splice that sets the times back a little costs a group of each track (open, not reached)

**Found by** a tester of the libraries and connectors.

**How it showed.** The times of a UDP feed stepped back by 0.4 s, at both receivers. Video lost the group with the step, and had none for 6 s, with `unavailable` for the last 50 ms. Sound lost the group after next, and had none for 5.6 s.

**Cause.** Every later keyframe is 0.4 s before its boundary. The first passes for a scene cut, so `hitless publish` finds the boundary missed only after it, and needs two more to [move its grid](moved-keyframes-darken-a-channel.md).
Numbers go by timestamps, so the new boundaries are 1.6 s later than the old ones. The group of sound that is open at the move lasts 3.6 s, which is over the budget.

**Test.** `TestASpliceALittleBackwardsLeavesNoLongWait` is marked as expected to fail. It shows the wait in the cutter, but not the loss of the video's group, which its made-up feed doesn't cause.

**Not tried.** Counting the inner keyframe towards the search would save a keyframe's wait, but its pictures have been sent in the group before. Ending the sound's group on the old grid would keep it
within the budget, and leave a hole of 1.6 s.
