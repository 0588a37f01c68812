# A receiver that started at a splice kept its sound out of step

**Found by** an independent test of feeds.

**How it showed.** Its first keyframe was that of a splice which stepped back, and the sound trailed by 0.8 s. Its sound stayed out by the step for good.

**Cause.** Only the sound saw the step. That was undone a second later, but only while the input was still held, and the hold had ended.

**Fix.** A step that the sound takes alone, within 2 s of the first picture, is undone whether or not the input has been let go. The input waits for that, and also while its first sound seems to be ahead of its picture.

**Tests.** `TestAReceiverThatStartsAtASpliceHasItsSoundInStep`, seeded, in `test/feeds`.

**Cost.** Such a receiver's first group is up to a second later.
