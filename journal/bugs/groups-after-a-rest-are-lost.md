# Groups after an undeclared source's rest are lost (open)

**How it shows.** A stock source rests while none of its other tracks flows, and its numbers then go straight on. On real processes:

| Source | Rest | Lost | In the last release |
|---|---|---|---|
| lite-04, a frame a group, every 0.5 or 1 s | 5 or 6 s | The first group | Nothing |
| Sound, a frame a group, every 100 ms | 5 s | The first three or four groups | The same |
| Video on lite-04, or with timestamps in milliseconds | A still picture of 3.4 s | Every group to the end of the run, 12 s later | The same |

In virtual time the video is back after 20 s.

**Found by** testers who compared ordinary sources on this build and the last release.

**Cause.** A stall looks the same. The first group after it may begin [a backlog](backlog-of-single-pictures-is-served-as-fresh.md), and video that goes on at its pace may be late. Freshness wins.
Single frames whose numbers move on with the clock lost nothing, and nor did those beside a track that flowed.

**Tests.** `TestTheFirstSingleFrameAfterARestIsDelivered`, `TestTheFirstFramesOfSoundAfterAMuteAreDelivered` and `TestAnUndeclaredScreenGoesOnAfterALongStill` in `internal/core`, expected to fail.

**Not tried.** Holding the first single frame until the next shows whether a backlog follows. It would come a period late.
