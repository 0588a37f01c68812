# A receiver that starts just before a step back has its sound out by that step, for good

**Found by** an independent test of the connectors.

It also shows at 62320af6.

**How it shows.** A receiver starts after the last keyframe before the feed's timestamps step back by 20 s or an hour. Its sound is then that much ahead of its picture until it restarts. If it is the standby, nothing shows until the failover. After a step of an hour, the sound then gets `renumbered`.

All is well if it starts before that keyframe or after the step, or if the sound comes first after the step. With ffmpeg's default packing, the picture does. This may be what left a restarted receiver's sound `unavailable` for 50 s under random faults.

**Cause.** Until its first keyframe the receiver has only sound. The picture's first sample is from after the step, gets the shift from before it (`!known` in `steps.mend`), and takes the lead. The sound then steps alone, which passes for its own fault.

**Fix.** A first picture that is over 10 s behind the sound begins a step. First sound that is as far ahead of a first picture is from before one, and is put 5 s before that picture.

**Tried.** Putting that sound at the picture played up to 1.5 s of it out of step.

**Test.** `TestAReceiverThatStartsJustBeforeAStepIsInStep` in `test/feeds`.

**Still open.** A step back of under 10 s. A limit of 3 s mended one of 6 s, but by the code a picture that merely comes that long after its sound would then be put out of step. `TestAReceiverThatStartsJustBeforeASmallStepIsInStep` is marked as expected to fail.
