# A keyframe that restarts the interval costs pictures and sound

**Found by** the random stories of `test/feeds`, and with a looped file on RTMP.

**How it showed.** A keyframe 1.8 s into a group restarted the interval. Viewers lacked 1.8 s of pictures, and could lack 3.8 s of sound. A receiver whose first keyframe was the forced one sent 0.2 s that viewers had had.

**Cause.** Numbers went by timestamps alone, so the time between the old boundary and the new had none. Its pictures were dropped, and its sound made a group that outlasted the budget.

**Tried first.** Ending the group of sound after one and a half periods cut the loss to 0.8 s, but no skipped number showed the hole, so browsers would play the sound early.
Giving that time a number of its own lost no sound. But whatever numbered by timestamps again was then a group behind, and a later restart was dark for 24 s, in 12 runs of 12. Both were undone.

**Fix.** The second of those, with the drift carried over restarts and to partners. See [moved-keyframes](../moved-keyframes.md).

**Tests.** `forced_keyframes_test.go` and `moved_keyframes_test.go` in `test/feeds`, and `TestKeyframesThatMoveCostALadderNothing` in `internal/clients/grouping`.

**Still open.** MP4 with a fragment a frame doesn't show the next picture's kind, so a keyframe that is put off costs the pictures before it. With a fragment a GOP, a feed's first restart can cost its short group.
