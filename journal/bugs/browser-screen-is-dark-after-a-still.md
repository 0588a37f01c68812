# A browser's screen is dark after a still picture

**Found by** testers who compared ordinary sources on two builds, as part of [groups after a rest](groups-after-a-rest-are-lost.md). The last release has it too.

**How it showed.** `<moq-publish>` in Chromium sent a camera whose frames were held back for 2.5 to 5 s, five times in a minute, as a shared screen's are. From the first still on, its viewer got nothing but `unavailable`.

**Cause.** That publisher speaks lite-04, which has no timestamps, and its numbers stand still with the picture. By arrivals that is a source falling behind, which must keep pace for 20 s to be believed. Each still began those anew.

**Fix.** Its catalog gives the container `legacy`, in which each payload begins with the time by which it is played. The session reads that for the video that the catalog so lists, [once it has kept time](payloads-that-keep-no-time-darken-video.md) (`session/source/container.go`).
The ingress takes those for times of capture, and believes a long step between groups if it waited as long for it (`byNumber` in `guess/clock.go`).
In the same run, the viewer now loses only the five groups that hold a still, which are themselves over the budget.

**Tests.** `TestVideoOnLite04HasItsPayloadsTimestampsIfItsCatalogSaysSo` in `internal/session`. `TestAScreenWithTimesOfCaptureGoesOnAfterAnyStill`, `TestSinglePicturesWithTimesOfCaptureMayLowerTheirRate` and their control, `TestAScreenWithTimesOfCaptureThatFallsBehindIsLate`, in `internal/core`.

**Cost.** One more copy of each such frame. Viewers on lite-05 get the payloads' timestamps for those frames, moved to the times of arrival, which the sound has.

**Tried.** Reading the timestamps without vouching for them. A still in the last tenth of a group was then read as a lag, which the first run in Chromium met.

Sound keeps to its arrivals, by which a mute is already believed. Timestamps in MP4 fragments are not read: no stock publisher is known to send those on lite-04.
