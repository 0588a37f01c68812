# A cue that opens a step in the timestamps lands on another picture

**Found by** an independent recorded check.

**How it showed.** A feed jumps 20 s ahead. A cue with the new times comes just before the first picture that has them. It is delivered 20 s late, with a splice time that is 20 s out, also from a healthy pair. After a step back it comes at once, and names a picture that has passed. A cue one second later is right.

**Cause.** `cues.follow` (internal/clients/grouping) gives a cue the shift of the picture before it, unless their times are over ten minutes apart. So [the earlier fix](step-or-reconnect-loses-a-cue.md) covers this order only for larger steps.

**Fix.** A timed cue waits for the next picture. If that has stepped, four signs are tried in turn, and the first that only one side shows decides: the cue is from 2 s behind to 15 s ahead; it repeats one that waits; its time is a picture's; its notice is one that the feed has lately given.
The first sign alone left steps of under 12 s wrong.

**Test.** `TestACueJustAheadOfTheFirstPictureAfterAStepKeepsItsPicture` and `TestACueAtASmallStepHasTheTimesThatItsFeedShows` in `internal/clients/grouping`.

**Cost.** A timed cue waits for one more picture, which shows only if it has under 0.5 s of notice.

**What no rule can tell.** A feed's first cue, at a step of a whole number of pictures, shows no sign: 8 s of notice on the old times is byte for byte 3 s on times that are 5 s higher. The old times are kept. That case of the first test is expected to fail.

## Before a receiver's first keyframe

The recorded check found this under random faults. A standby restarted 1.2 s before a step of 5 s, and heard a cue before its first keyframe. Viewers got that cue from the main source, and again 5 s later.
Pictures before the first keyframe are left out, so the step among them was never seen, and the cue kept its old times. Such cues now wait in `transmux`, and follow the steps of those pictures.
The test is `TestACueFromBeforeTheFirstKeyframeFollowsAStepThere`. A loss among pictures that come in a burst would pass for a step.
A cue just ahead of the step's first picture keeps the new times if those can be its own. At first it kept the old, and the recorded check then had such a cue twice, 5 s apart.
