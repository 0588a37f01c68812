# A cue that opens a step in the timestamps lands on another picture

**Found by** an independent recorded check.

**How it showed.** A feed jumps 20 s ahead. A cue with the new times comes just before the first picture that has them. It is delivered 20 s late, with a splice time that is 20 s out, also from a healthy pair. After a step back it comes at once, and names a picture that has passed. A cue one second later is right.

**Cause.** `cues.follow` (internal/clients/grouping) gives a cue the shift of the picture before it, unless their times are over ten minutes apart. So [the earlier fix](step-or-reconnect-loses-a-cue.md) covers this order only for larger steps.

**Fix.** A cue that is over 15 s ahead of the picture before it, or over 2 s behind, takes the times of the pictures after it if it fits those.

**Test.** `TestACueJustAheadOfTheFirstPictureAfterAStepKeepsItsPicture` in `internal/clients/grouping`.

**Cost.** Such a cue waits for four pictures.

**Still open.** At a smaller step both readings fit: 8 s of notice on the old times arrives just as 3 s on times that are 5 s higher. The old times are kept, so the cue can be out by the step. That case of the test is expected to fail.
