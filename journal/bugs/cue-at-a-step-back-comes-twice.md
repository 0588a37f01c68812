# A cue at a step back came twice

**Found by** the independent recorded check.

**How it showed.** A cue came just before the first picture after a step back of 5 s. Only one receiver had seen earlier cues, and the other placed it 5 s early.

**Cause.** With no other sign, the choice between the two sides of the step went by the notice that each receiver had seen before.

**Fix.** A side that would put the splice in the past is ruled out first. Both receivers can see that.

**Tests.** `TestAFirstCueAtAStepBackIsNotPlacedInThePast`.

**At a step forward** a receiver that has seen no cue has nothing to go by, and places it late by the step. Its partner's groups restate that cue meanwhile, and the relay passes those on. So a cue whose side was a guess now moves if the partner has the same section on the other side. The test is `TestAFirstCueAtAStepForwardComesOnce` in `test/feeds`.
Having edges take one section for one cue within 17 s, in place of 4, was only reasoned through. It would lose every other cue of a short loop.

**What is left.** A lone source, or a pair of which neither has seen a cue, still misplaces it, once. `TestACueJustAheadOfTheFirstPictureAfterAStepKeepsItsPicture` is marked for that. Groups restate only breaks, so other commands can still come twice.
