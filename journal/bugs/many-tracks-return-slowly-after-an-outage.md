# A viewer of 200 tracks needs 19 s to get them back after an outage

**Found by** a review of the first trial fixes.

**How it showed.** The sources stalled for 30 s, and then came back.

**Cause.** The relay holds each request for 3 s, and the viewer then asks again. That used up the session's allowance, which refills at 20 a second.

**Fix.** A subscription that has lasted 3 s and ends as `unavailable` gives back two requests: its own, and its question for the track's info. All 250 tracks are then back in 2 s. Asking less often was not built, since a track would then be late by that much.

**Test.** `TestAViewerOfManyTracksGetsThemAllBackSoonAfterAnOutage`, in `client`.

**Cost.** A session that keeps 256 requests waiting on dead tracks earns up to 85 other requests a second.
