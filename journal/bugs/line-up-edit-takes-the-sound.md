# A wrong language in the line-up takes the sound from every newcomer

**Found by** an independent test that ran a secured station from the manual.

**How it showed.** A channel was on the air in German, and an edit said that `audio` is English. Newcomers got no sound, and HLS players silence.

**Cause.** The line-up's label won even while no source had it.

**Fix.** A name keeps the label under which its ingress has it on the air, until some source has the line-up's. An ingress admits no source that doesn't fit, so such a statement is from before the edit. A source that changes its own language under an unchanged line-up is treated as before.

**Test.** `TestAnEditOfTheLineupThatNoSourceFitsTakesTheSoundFromNobody`. **Cost:** none.
