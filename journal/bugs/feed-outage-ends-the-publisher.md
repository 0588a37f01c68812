# A feed that is away for 10 s ends the publisher

**Found by** a tester with real encoders and players.

**How it showed.** A UDP feed returned in step after 10 s, and `hitless publish` exited with "video has no keyframe at each 2s group boundary". Both receivers of a pair can do so at once.

**Cause.** The cutter knew of a loss only by a stretched sample, and ffmpeg may leave a hole instead. A second outage during the search for the next keyframes used up the
search's time.

**Fix.** A hole between decode times is a loss too, and an outage starts the search again.

**Test.** `TestAFeedThatReturnsInStepPlaysOn` in `internal/clients/grouping`, with one and two outages at seven positions, as holes and as stretched samples.

**Cost.** None.
