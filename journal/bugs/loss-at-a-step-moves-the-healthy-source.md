# A picture that is lost at a step moves the healthy source

**Found by** an independent test of the clients. It was never released.

**How it showed.** The older receiver lost the first picture after a step of 20 s, and found a shift of 19.957 s. Its partner adopted that, and all viewers skipped a group.

**Cause.** A source gave up its rank only after a pause, or if the step came with a keyframe.

**Fix.** It does so after any step that comes with a loss of pictures.

**Test.** `TestALossAtAStepCostsThePartnerNothing` and `TestAReceiverThatLosesThePictureAtAStepGivesWay` in `test/feeds`.

**Cost.** None was found.

**What its sweep found.** In 2 of 100 seeds of `TestRandomMishaps`, the corrected receiver then had no sound for 20 s. Its wrong shift had raised its numbers by one, so a short group was followed by a long one, and its timetable believed no two odd groups in a row. It now refuses only two long ones (`TestBoundariesMayMoveLaterJustAfterAShortGroup`).

**Sound came twice meanwhile.** Until it heard of its partner's shift, the receiver with the loss cut its sound elsewhere: in 8 seeds of 80, viewers got up to 0.4 s twice, or lacked some. It now holds its input until the next keyframe, whose place on the beat gives the true shift (`TestALossAtAStepRepeatsNoSound`). That delays its sound by up to a group, once.

**Still open**, in 3 seeds of 300. A loss that lasts about as long as the step hides it, so the receiver has no step to correct. `TestALossThatHidesAStepExactlyCostsNoSound` is marked as expected to fail.

**Tried.** Allowing groups with unlike shifts to overlap by only 100 ms left 10 such seeds of 150. Their times and dates are just those on either side of a real step of 0.3 s, where nothing repeats.
