# A picture that returns seconds after its sound loses lip sync for good

**Found by** an independent test of the clients.

**How it shows.** An encoder restarted on the same UDP port, and its picture began 4 or 6 s after its sound, with matching timestamps. Both receivers then stamped the sound 0.5 or 1 s later than its picture, for the rest of the run.
With the picture 2 s late, or on time, they stay in step.

**Cause.** By the log and the code, the sound takes the step first. After `settleTime`, the last picture from before the restart is released, and `steps.mend` takes that for a lead track that has flowed on. It forgets the sound's shift, so the picture gets its own from its own pause, rounded to 0.5 s.

A second rendition that opened a keyframe early stayed 2 s out likewise: each track found its own shift.

**Fix.** A track has flowed on only once it has brought more than may have been held. Tracks whose steps are within 10 s of each other share the lead track's shift, and what one then brings for times that it has had is left out.

**Test.** `TestAPictureThatReturnsAfterItsSoundIsInStep` and `TestTracksThatBeginApartAfterAStepStayInStep`.
