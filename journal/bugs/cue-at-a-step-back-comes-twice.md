# A cue at a step back came twice

**Found by** the independent recorded check.

**How it showed.** A cue came just before the first picture after a step back of 5 s. Only one receiver had seen earlier cues, and the other placed it 5 s early.

**Cause.** With no other sign, the choice between the two sides of the step went by the notice that each receiver had seen before.

**Fix.** A side that would put the splice in the past is ruled out first. Both receivers can see that.

**Tests.** `TestAFirstCueAtAStepBackIsNotPlacedInThePast`.

**What is left.** At a step of a few seconds forward, or back by less than the notice, a receiver that has seen no cue has nothing to go by. `TestACueJustAheadOfTheFirstPictureAfterAStepKeepsItsPicture` is marked for that.
