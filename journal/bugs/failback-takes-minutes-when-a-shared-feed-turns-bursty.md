# Failback takes over a minute when the feed of both sources turns bursty

**Found by** an independent test of the operator's tools.

**How it shows.** Send one MPEG-TS feed to two receivers, a frame at a time. Take the backup. Then send the feed in batches of 0.4 s, and 8 s later run `hitless take --auto`.
Both sources are `working`, and the one in use is just as uneven. The picture returns to the main source after 65 s and the sound after 95 s, so for half a minute they come from different sources. docs/line-up.md says a few seconds.
It takes 10 s if the feed has been smooth, or in such batches, throughout. A file played by `ffmpeg -re -c copy` on a busy machine showed the delay too, also after a source's restart and after `prefer` was removed.

**Cause.** `candidate.jerky` (internal/core/splice) compares a route's gap between frames with the least that it has had, which rises by only 5 ms a second. A jerky route gets no trial, however jerky the active one is.

A take that was confirmed just as the batches began also left viewers on the old source. The taken source had no grace for its first group, so it lost that to whichever batch came first.

**Fix.** A route is not jerky if the active source has become as uneven. A taken source has the usual grace from its first group, and 190 ms more after a rival that was late too.

**Test.** `TestViewersFailBackThoughTheFeedOfBothSourcesComesInBatches` and `TestATakeIsObeyedAsTheFeedOfBothSourcesTurnsBursty` in `internal/core`.

## Batches that don't divide the group

**How it showed.** Steady batches of 0.36 s put failback off for 22 s to over 60 s.

**Cause.** Such a group ends anywhere in a batch, so it is now and then late by one. The hold and the trial allowed only for the shortest gap that the source had lately had, and none from a quarter of a group up.

**Fix.** They allow for a batch as long as the active source's own, up to half a group. The first test above has these cases.

| Batches, in groups of 2 s | Failback before, in six timings | After |
|---|---|---|
| 0.36 s | 9 to 27 s | 9 s |
| 0.44 s | 9 to 35 s | 9 to 11 s |
| 0.9 s | 77 s to over 130 s | 13 s, or 57 s for a source that trails by 0.1 s |

The last is later than players can wait, so its trial fails at times.
