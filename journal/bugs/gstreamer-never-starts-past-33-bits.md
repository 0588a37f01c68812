# GStreamer never starts with subtitles or MP2, past 33 bits

**Found by** an independent test of real HLS players.

**How it showed.** It showed nothing of a channel in Unix time.

**Cause.** WebVTT and packed audio state 33 bits of time, and the picture 64. GStreamer 1.22 doesn't unwrap them.

**Fix.** It is known by its `User-Agent`, and gets MP2 in MP4 as ffmpeg does, and subtitles with the whole time. Their URLs say so, so a cache keeps them apart.

**Test.** `TestGStreamerGetsTimesThatAreNotCutTo33Bits`.
