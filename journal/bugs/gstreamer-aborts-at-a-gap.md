# GStreamer aborts at a gap

**Found by** an independent test of real HLS players.

**How it showed.** Every player died of an assertion some seconds into an outage.

**Cause.** Version 1.22 fetches a gap's URL. It got 404, tried again every 10 ms, and failed an assertion of its own at the next reload.

**Fix.** It is known by its `User-Agent`, and gets an empty answer, which no cache may keep. Others still get 404, which sends them to another relay.

**Test.** `TestGStreamerIsNotRefusedAGap`, and `hls-pairs.test.ts` where GStreamer is installed.

**What is left.** It stops its clock while it has no media, and then sits through the hole in the timestamps. So an outage of 18 s kept its picture still for 38 s, and left it that much further behind.
