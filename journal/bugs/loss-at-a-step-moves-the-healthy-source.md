# A picture that is lost at a step moves the healthy source

**Found by** an independent test of the clients. It was never released.

**How it showed.** The older receiver lost the first picture after a step of 20 s, and found a shift of 19.957 s. Its partner adopted that, and all viewers skipped a group.

**Cause.** A source gave up its rank only after a pause, or if the step came with a keyframe.

**Fix.** It does so after any step that comes with a loss of pictures.

**Test.** `TestALossAtAStepCostsThePartnerNothing` and `TestAReceiverThatLosesThePictureAtAStepGivesWay` in `test/feeds`.

**Cost.** None was found.

**Still open.** Sound that is lost just at a step leaves no hole in the times, so those blocks are missing though the partner has them.
