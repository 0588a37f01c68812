# A picture that is lost at a step moves the healthy source

**Found by** an independent test of the clients. It was never released.

**How it showed.** The older receiver lost the first picture after a step of 20 s, and found a shift of 19.957 s. Its partner adopted that, and all viewers skipped a group.

**Cause.** A source gave up its rank only after a pause, or if the step came with a keyframe.

**Fix.** It does so after any step that comes with a loss of pictures.

**Test.** `TestALossAtAStepCostsThePartnerNothing` and `TestAReceiverThatLosesThePictureAtAStepGivesWay` in `test/feeds`.

**Cost.** None was found.

**What its sweep found.** In 2 of 100 seeds of `TestRandomMishaps`, the corrected receiver then had no sound for 20 s. Its wrong shift had raised its numbers by one, so a short group was followed by a long one, and its timetable believed no two odd groups in a row. It now refuses only two long ones (`TestBoundariesMayMoveLaterJustAfterAShortGroup`).

**Sound came twice meanwhile.** Until it heard of its partner's shift, the receiver with the loss cut its sound elsewhere: in 8 seeds of 80, viewers got up to 0.4 s twice, or lacked some. It now holds its input until the next keyframe, whose place on the beat gives the true shift (`TestALossAtAStepRepeatsNoSound`). That delays its sound by up to a group, once.

**A loss can hide the step**, if it lasts about as long. The healthy partner then gave way, in 3 seeds of 300. A receiver whose next keyframe is off its beat after a loss now ranks last (`TestALossThatHidesAStepExactlyCostsNoSound`). In 150 seeds, two still lose or repeat sound: 80 loses one group when the receiver that was on the air gives way, and in 135 the standby's sound stays 0.5 s out.

**Tried.** Allowing groups with unlike shifts to overlap by only 100 ms left 10 such seeds of 150. Their times and dates are just those on either side of a real step of 0.3 s, where nothing repeats.
