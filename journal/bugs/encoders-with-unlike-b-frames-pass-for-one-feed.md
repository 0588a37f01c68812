# Two encoders that differ in B-frames still pass for one feed

**Found by** an independent test of the clients.

**How it shows.** Two ffmpegs sent SRT that counted from 0, with different pictures, and started 10 s apart. Only the main one had B-frames. A failover was dark for 22 s. With B-frames at both, it plays on.

**Cause.** `Opening.Differs` [tells encoders apart](encoders-that-start-apart-pass-for-one-feed.md) only if their first keyframes have the same timestamp, to the millisecond. B-frames move ffmpeg's. The standby takes its partner's offset, and is 10 s late.

**Test.** `TestEncodersWhoseFirstTimestampsDifferALittleAreNotOneFeed` is marked as expected to fail.
