# A receiver that starts just before a step back has its sound out by that step, for good

**Found by** an independent test of the connectors.

It also shows at 62320af6.

**How it shows.** A receiver starts after the last keyframe before the feed's timestamps step back by 20 s or an hour. Its sound is then that much ahead of its picture until it restarts. If it is the standby, nothing shows until the failover. After a step of an hour, the sound then gets `renumbered`.

All is well if it starts before that keyframe or after the step, or if the sound comes first after the step. With ffmpeg's default packing, the picture does. This may be what left a restarted receiver's sound `unavailable` for 50 s under random faults.

**Cause.** Until its first keyframe the receiver has only sound. The picture's first sample is from after the step, gets the shift from before it (`!known` in `steps.mend`), and takes the lead. The sound then steps alone, which passes for its own fault.

**Fix.** If only the sound steps before a receiver has published anything, and the picture has not followed within 1 s, the picture was past that step already. The step is undone, and the sound from before it is dropped.

**Tried.** The first fix took a first picture that was over 10 s behind the sound for a step, which left smaller steps open. A limit of 3 s would have put a picture that merely comes late out of step. Putting the early sound at the picture played up to 1.5 s of it out of step.

**Test.** `TestAReceiverThatStartsJustBeforeAStepIsInStep` and `TestAReceiverThatStartsJustBeforeASmallStepIsInStep` in `test/feeds`.
