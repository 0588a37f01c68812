# A source at 29.97 frames a second waits before it publishes

Open. It is the cost of [making two receivers agree](receivers-of-a-29.97-feed-number-it-differently.md), and takes no fault.

**Found by** a tester who read that fix.

**How it shows.** A lone receiver ran the UDP recipe on a feed whose times began at 101.956 s. Its viewer was told `unavailable`, and got a first group 33 s after the feed began.
That was so both with keyframes forced on the clock and with one every 60 frames. A standby that is waiting cannot take over, and an input that ends sooner is not published.

**How often.** These are from the cutter alone, at every 3 ms of phase and four times of joining. The wait is the media that is left out.

| Frames a second | Keyframes | `--group` | Starts that wait | Mean and longest wait |
|---|---|---|---|---|
| 23.976 | Forced every 2 s; every 48 frames | 2s | 1 in 49; 1 in 47 | 18 and 40 s; 20 and 42 s |
| 29.97 | Forced every 2 s; every 60 frames | 2s | 1 in 60 | 13 and 32 s; 16 and 32 s |
| 59.94 | Forced every 2 s; every 120 frames | 2s | 1 in 127 | 7 and 14 s |
| 29.97 | Every 30 frames; every 15 | 2s | 1 in 28; 1 in 14 | 19 and 35 s; 20 and 37 s |
| 29.97 | Forced every 0.5 s | 500ms | 1 in 15 | 13 and 32 s |
| 29.97 | Every 60 or 30 frames | 2.002s | None | |
| 25, 30 | Every 2 s | 2s | None | |

With 2 s groups and ffmpeg as the encoder, none of these waited at any of the three rates, with or without B-frames: times from 0, times from `$START`, and its own MPEG-TS or FLV, taken from the start.
With `--group 500ms` its MPEG-TS with B-frames always waits at 23.976 and 29.97, since those times begin just before 1.5 s.

**Cause.** A first keyframe that is less than a frame before the point at which the numbers change may belong to a feed with either numbering. Only later keyframes tell (`settle` in `internal/clients/grouping/wander.go`).

**Tried.** A source that starts at once with the lower numbers, and takes the higher when a keyframe shows them. Its viewer got group 56 and then 58, with no fault.
Doing so only while the channel has no other source leaves that skip for the first of each pair.

**Why a lone source cannot just keep its guess.** It cannot tell being alone from having a partner beyond a cut, or one that will start there later. That partner has only the timestamps, so a guess can differ from its numbers.
When the cut heals, viewers would get a group twice or lose one. The wait costs only time. An operator who knows that there will be no partner could say so, but there is no such flag.

**What helps.** The log, and the error for an input that ends meanwhile, give two cures: the exact `--group`, or times that are 0.1 s later on both sources. That error used to advise forcing keyframes, which the input had.

**Tests.** `TestKeyframesJustBeforeABoundaryArePublishedAtOnce` is marked as expected to fail. `TestAnInputThatEndsBeforeItsNumbersAreKnownIsGivenAdviceThatWorks` passes. Both are in `internal/clients/grouping`.
