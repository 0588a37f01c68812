# A picture that is lost at a step moves the healthy source

**Found by** an independent test of the clients. It was never released.

**How it showed.** The older receiver lost the first picture after a step of 20 s, and found a shift of 19.957 s. Its partner adopted that, and all viewers skipped a group.

**Cause.** A source gave up its rank only after a pause, or if the step came with a keyframe.

**Fix.** It does so after any step that comes with a loss of pictures.

**Test.** `TestALossAtAStepCostsThePartnerNothing` and `TestAReceiverThatLosesThePictureAtAStepGivesWay` in `test/feeds`.

**Cost.** None was found.

**What its sweep found.** In 2 of 100 seeds of `TestRandomMishaps`, the corrected receiver then had no sound for 20 s. Its wrong shift had raised its numbers by one, so a short group was followed by a long one, and its timetable believed no two odd groups in a row. It now refuses only two long ones (`TestBoundariesMayMoveLaterJustAfterAShortGroup`).

**Still open.** Until it hears of its partner's shift, the receiver with the loss cuts its sound elsewhere. In about one seed of 15, viewers get 0.2 to 0.4 s of sound twice, or lack as much, and now and then a group of it. `TestALossAtAStepRepeatsNoSound` is marked as expected to fail.

**Tried.** Allowing groups with unlike shifts to overlap by only 100 ms left 10 such seeds of 150. Their times and dates are just those on either side of a real step of 0.3 s, where nothing repeats.
