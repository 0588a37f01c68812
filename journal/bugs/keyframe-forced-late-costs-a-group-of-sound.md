# A keyframe that is forced late in a group costs a long group of sound (open)

**Found by** the random stories of `test/feeds`.

**How it shows.** A keyframe 1.8 s into a group restarts the interval. Viewers lack 1.8 s of pictures, and can lack 3.8 s of sound.

**Cause.** The open group of sound runs on to the first new boundary, and outlasts the budget.

**Tried.** Ending that group after one and a half periods cut the loss to 0.8 s. But the sound after it is then never sent, also to HLS and to viewers whose budget has room, who lose none now. And no skipped number shows the hole, so browsers would [play the sound early](splice-a-little-backwards-costs-a-group.md). It was undone.

**Tried.** Giving the time between the old boundary and the new a number of its own, with a short group of sound. No sound was lost. But the numbers then ran one above the timestamps for good, and whatever numbered by timestamps again was a group behind.
An independent test of the connectors found that a later restart of the receiver or the encoder was dark for 24 s, in 12 runs of 12 of one story. A receiver that started after a backward splice also disagreed with its partner until it heard of it, in 14 cases of 21. It was undone.

**Test.** `TestAKeyframeForcedLateInAGroupCostsNoSound` in `test/feeds` is marked as expected to fail. The stories beside it restart a receiver or the encoder afterwards.

A receiver whose first keyframe is the forced one also sends 0.2 s of pictures that viewers have had. `TestAReceiverThatStartsAtAForcedKeyframeShowsNoPictureTwice` is marked too.
