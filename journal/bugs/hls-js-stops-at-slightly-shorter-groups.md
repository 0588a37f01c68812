# hls.js stops when a source returns with slightly shorter groups

**Found by** an independent test of the clients.

**How it showed.** After a restart with `--group 1.92s` the media sequence leapt by 37 million, and hls.js did not resume.

**Cause.** A new edition began only if the target duration changed.

**Fix.** It also begins if a shorter period has made the numbers leap, so the old playlist goes on by the clock.

**Test.** `TestAPlaylistGoesOnWhenItsSourceReturnsWithSlightlyShorterGroups` (internal/session/hls).

**Cost.** None that is known.
