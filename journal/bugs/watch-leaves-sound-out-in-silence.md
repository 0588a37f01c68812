# `hitless watch` leaves sound out in silence, or waits for ever for cues

**Found by** an independent test of the clients.

**How it showed.** Sound that began 3 s after the picture was not in the MP4, and nothing said so. With `--track scte35` beside media, nothing was written.

**Cause.** Tracks were chosen from the first catalog alone, and the cue track is no rendition.

**Fix.** Lines gain the late track. An MP4 that has begun cannot, so the command says that, and how to get it. Cues beside media in an MP4 are an error.

**Test.** `TestWatchSaysWhichTracksItsMP4CannotHave` (test/e2e).

**Cost.** None that is known.

**Tried, and left.** A second header with the new track was not tried, since ffmpeg ignores a second header.
