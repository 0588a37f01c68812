# A keyframe that is forced late in a group costs a long group of sound

**Found by** the random stories of `test/feeds`.

**How it showed.** A keyframe 1.8 s into a group restarts the interval. Viewers lack 1.8 s of pictures, and can lack 3.8 s of sound.

**Cause.** The open group of sound runs on to the first new boundary, and outlasts the budget.

**Tried.** Ending that group after one and a half periods cut the loss to 0.8 s. But the sound after it is then never sent, also to HLS and to viewers whose budget has room, who lose none now. And no skipped number shows the hole, so browsers would [play the sound early](splice-a-little-backwards-costs-a-group.md). It was undone.

**Fix.** Where the timestamps would give one number to over a group and a half, the new boundaries take the next. The time between the old boundary and the new then has a number of its own, with a short group of sound and no pictures.
That [once split a pair](moved-keyframes-darken-a-channel.md). Receivers have since learnt to take their partner's numbers, or the channel's last.

**Test.** `TestAKeyframeForcedLateInAGroupCostsNoSound` in `test/feeds`. The stories beside it restart a receiver afterwards: with a partner, alone, and beyond a cut.
Three tests of the cutter demanded that a receiver which starts after such a splice agree with no word from its partner. They now give it that word. Two demanded that the lost pictures leave no number out, and now demand just that one.

**Cost.** A receiver that starts after such a keyframe, and hears of no partner or earlier count, is one number lower until it does. The same goes for a splice that moves the keyframes 0.12 to 0.8 s earlier.
`TestReceiversAgreeAfterASpliceWithNoWordOfEachOther` keeps those three tests' old demand. All 21 of its cases passed before the fix, and 14 are now marked as expected to fail.

**Open.** The pictures between the two boundaries are still lost, since they don't begin with a keyframe. A receiver whose first keyframe is the forced one sends them, with the 0.2 s before that viewers have had. It did so before this fix too. `TestAReceiverThatStartsAtAForcedKeyframeShowsNoPictureTwice` is marked as expected to fail.
