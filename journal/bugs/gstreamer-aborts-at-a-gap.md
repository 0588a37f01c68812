# GStreamer aborts at a gap

**Found by** an independent test of real HLS players.

**How it showed.** Every player died of an assertion some seconds into an outage.

**Cause.** Version 1.22 fetches a gap's URL. It got 404, tried again every 10 ms, and failed an assertion of its own at the next reload.

**Fix.** It is known by its `User-Agent`, and gets media for the gap's time that shows nothing: silence, or for H.264 and H.265 a sample of filler data. No cache may keep that. Others still get 404, which sends them to another relay. It then showed 21 s of the 30 after an outage, and came back as soon after one of 50 s.

**Tried.** An empty answer ends the abort. But GStreamer stops its clock while it has no media, and then sits through the hole in the timestamps: an outage of 18 s kept its picture still for 38 s. Repeating the last keyframe does as well as filler, but shows a picture twice.

**What is left.** A track whose codec has no filler, such as AC-3 or AV1, gets empty answers, and so its channel plays that much later after an outage.

**Test.** `TestGStreamerGetsMediaForTheTimeOfAGap`, and `hls-pairs.test.ts` where GStreamer is installed.
