# With `finish=1`, an RTMP sender that just closes gives `unavailable`

**Found by** an independent test of ingest.

**How it showed.** Viewers were not told `ended`.

**Cause.** Only an unpublish counted as hanging up.

**Fix.** An orderly close counts too.

**Test.** `TestAnRTMPSenderThatClosesHasHungUp` in `internal/clients/ingest`.
