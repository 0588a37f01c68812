# Failback takes over a minute when the feed of both sources turns bursty

**Found by** an independent test of the operator's tools.

**How it shows.** Send one MPEG-TS feed to two receivers, a frame at a time. Take the backup. Then send the feed in batches of 0.4 s, and 8 s later run `hitless take --auto`.
Both sources are `working`, and the one in use is just as uneven. The picture returns to the main source after 65 s and the sound after 95 s, so for half a minute they come from different sources. docs/line-up.md says a few seconds.
It takes 10 s if the feed has been smooth, or in such batches, throughout. A file played by `ffmpeg -re -c copy` on a busy machine showed the delay too, also after a source's restart and after `prefer` was removed.

**Cause.** `candidate.jerky` (internal/core/splice) compares a route's gap between frames with the least that it has had, which rises by only 5 ms a second. A jerky route gets no trial, however jerky the active one is.

**Not traced.** Steady batches of 0.36 s, which don't divide the group, took from 22 s to over 60 s. And a take that was confirmed just as the batches began left one track or both on the old source for at least 10 s, in three runs of four.

**Open.** One case of `TestViewersFailBackThoughTheFeedOfBothSourcesComesInBatches` in `internal/core` is expected to fail.
