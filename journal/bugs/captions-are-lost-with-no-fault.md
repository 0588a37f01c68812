# Captions are lost with no fault, or called too long

**Found by** a tester of the client libraries.

**How it showed.** Beside flowing video, captions every 5 s ended in `too long`. After two pauses of 14 s, fresh ones were dated over 20 s old and dropped.

**Cause.** The ingress took the time between captions for their length, and a pause for a stall.

**Fix.** Single frames over 3 s apart have no period. Nor do groups of up to four frames, once they have paused while their source sent another track (`guess/events.go`). The edge waits for such a track by its usual gap.

**Test.** `TestEveryCaptionIsDeliveredWhateverThePauses` and `TestThumbnailsAreNotUnavailableBetweenPictures` in `internal/core`.

**Cost.** Such a track is dated by its timestamps alone, and its failover goes without a period.

**Tried.** Taking the period away, and no more, made thumbnails `unavailable` before each picture, and still lost captions of two frames in 19 of 20 drawn runs.
