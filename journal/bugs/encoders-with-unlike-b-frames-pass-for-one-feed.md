# Two encoders that differ in B-frames still pass for one feed

**Found by** an independent test of the clients.

**How it shows.** Two ffmpegs sent SRT that counted from 0, with different pictures, and started 10 s apart. Only the main one had B-frames. A failover was dark for 22 s. With B-frames at both, it plays on.

**Cause.** `Opening.Differs` [tells encoders apart](encoders-that-start-apart-pass-for-one-feed.md) only if their first keyframes have the same timestamp, to the millisecond. B-frames move ffmpeg's. The standby takes its partner's offset, and is 10 s late.

**Fix.** Two receivers of one feed open a whole number of keyframe intervals apart. Other openings are of two encoders, if they are within 0.25 s or the keyframes miss the partner's boundaries.

**What failed.** Going by the boundaries alone took a late receiver of an all-intra feed for another encoder, and showed 10 s twice.

**Test.** `TestEncodersWhoseFirstTimestampsDifferALittleAreNotOneFeed` and `TestALateReceiverThatMissedTheFirstKeyframeHasTheSameFeed`.

**Cost.** By the code, a receiver that is over 1.5 s late passes for another encoder if it joins in a feed's first minute, after the keyframes have moved.
