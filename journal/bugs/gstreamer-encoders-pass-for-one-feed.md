# Two GStreamer encoders that start seconds apart pass for one feed

**Found by** an independent test of recent fixes and untried encoders.

**How it shows.** Two GStreamer 1.22 pipelines with different pictures sent SRT to an ingest each, and started 4 or 10 s apart. When the main one was killed, the viewer got no group for 22 s, and `unavailable`. Relays had raised `no_standby` and `misaligned`. The standby plays at once if they start together or 41 s apart, send RTMP, or are ffmpegs.

**Cause.** `mpegtsmux` starts every feed at one hour. `countsFromStart` allows a minute, so no `Opening` is stated, and [the bytes](encoders-that-start-apart-pass-for-one-feed.md) are never compared. That limit was known, but not that GStreamer's defaults meet it.

**Fix.** A feed that begins in the minute after one hour states an `Opening` too. It keeps its own times when it starts alone, as before. With real pipelines 4 and 10 s apart, the longest wait was then 3.0 s.

**Test.** `TestEncodersThatEachCountFromOneHourAreNotOneFeed` and `TestALateReceiverOfAFeedThatCountsFromOneHourHasTheSameFeed`, in `test/feeds`.

**Cost.** Eight bytes a group for such feeds.
