# A cue that opens a step in the timestamps lands on another picture

**Found by** an independent recorded check.

**How it shows.** A feed jumps 20 s ahead. A cue with the new times comes just before the first picture that has them. It is delivered 20 s late, with a splice time that is 20 s out, also from a healthy pair. After a step back it comes at once, and names a picture that has passed. A cue one second later is right.

**Cause.** `cues.follow` (internal/clients/grouping) gives a cue the shift of the picture before it, unless their times are over ten minutes apart. So [the earlier fix](step-or-reconnect-loses-a-cue.md) covers this order only for larger steps.

**Open.** `TestACueJustAheadOfTheFirstPictureAfterAStepKeepsItsPicture` in `internal/clients/grouping` is expected to fail.
