# An RTMP sender whose timestamps start at 2^30 ms publishes nothing

**Found by** an independent test of ingest.

**How it showed.** The sender stayed connected, and nothing was logged.

**Cause.** Its configurations are stamped 0, so its first picture was read as a step back to a negative time.

**Fix.** The first timestamp other than 0 sets the clock.

**Test.** `TestMediaIsReadInEachForm` in `internal/format/rtmp`.
