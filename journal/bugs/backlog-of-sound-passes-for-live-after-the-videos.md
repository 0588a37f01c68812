# A backlog of sound passed for live if the video's came first (partly open)

**Found by** the check of the promises from outside, once, in `TestPromises/last-source-slows`. A developer brought it back in virtual time, by letting each track's backlog come at its own moment.

**How it showed.** An undeclared lite-04 source with a group for each frame of sound fell 8 s behind, and then sent its backlog. The sound was served up to 8 s old. That happened in 88 of 300 random runs.

**Cause.** Sound that goes on at its usual pace is taken to have been muted, unless the video is late too. Once the video's backlog had come, the next frame of sound was forgiven all its lateness, though it was the first of its own backlog.

**Fix.** When the video catches up, the sound must keep its usual pace for another 0.3 s before it is forgiven (`forgive` in `guess/debt.go`).

**Test.** `TestTheBacklogOfSoundWithoutTimestampsIsOldThoughTheVideosCameFirst` in `internal/core`.

**Cost.** Sound that really was muted while its video was late comes back 0.3 s later.

**What no relay can tell.** In the other 19 runs, the sound went on at its usual pace for over 0.3 s after the video's backlog. Until its own backlog comes, it sends the same frames at the same times as sound that was muted and is live.
Any longer wait has such a case too, and darkens muted sound for longer. The test's case of 0.8 s is marked as expected to fail.

**Since each track has [one clock](../one-clock.md).** With media time, what is marked above passes in `TestWithMediaTime`. It stays open only for a track with no clock, which a secured mesh refuses.
