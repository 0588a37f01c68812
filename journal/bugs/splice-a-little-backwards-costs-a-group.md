# A splice that sets the times back a little costs a group of each track

**Found by** a tester of the libraries and connectors.

**How it showed.** The times of a UDP feed with B-frames stepped back by 0.4 s, at both receivers. Video lost the group with the step, and had none for 6 s, with `unavailable` for the last 50 ms. Sound lost the group after next, and had none for 5.6 s.
With the last release the same splice, without B-frames, left both tracks `unavailable`.

**Cause.** Every later keyframe is 0.4 s before its boundary. The first passes for a scene cut, so `hitless publish` finds the boundary missed only after it, and needs two more to [move its grid](moved-keyframes-darken-a-channel.md).
With B-frames, a group whose pictures change length stays open until the next keyframe, so the miss dropped it as one that had lost its end.

Numbers go by timestamps, so the new boundaries are 1.6 s later than the old ones. The group of sound that is open at the move lasts 3.6 s, which is over the budget.

**Fix.** At first such a group was finished at the miss, which saved it and still lost the 1.6 s between the old boundary and the new. I had argued that those could not be saved, since a later receiver has only the timestamps. It also has its partner's word.
Now [the grid follows the keyframe](../moved-keyframes.md). Where the publisher sees the step itself, it [shifts the times](../numbering.md).

**Tests.** `splice_test.go` in `internal/clients/grouping`.
