# A keyframe that is forced late in a group costs a long group of sound (open)

**Found by** the random stories of `test/feeds`.

**How it shows.** A keyframe 1.8 s into a group restarts the interval. Viewers lack 1.8 s of pictures, and can lack 3.8 s of sound.

**Cause.** The open group of sound runs on to the first new boundary, and outlasts the budget.

**Tried.** Ending that group after one and a half periods cut the loss to 0.8 s. But the sound after it is then never sent, also to HLS and to viewers whose budget has room, who lose none now. And no skipped number shows the hole, so browsers would [play the sound early](splice-a-little-backwards-costs-a-group.md). It was undone.

**Test.** `TestAKeyframeForcedLateInAGroupCostsNoMoreSoundThanPictures` in `test/feeds` is marked as expected to fail.
