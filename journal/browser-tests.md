# What the browser tests measure

**Problem.** Two tests failed in CI on 32 cores. `<moq-watch>` had its sound 303 and 426 ms off against a limit of 200, and a page stayed for 40 s at a relay that ran
8 ms in every 500. Neither was a fault of the relay or the library. On two cores the first failed in 5 of 5 runs, and in 4 of 4 with the released binary.

## Sound in step

The player times pictures by the earliest arrival of a frame. Its sound goes by when the end of a group leaves the decoder. So the sound is late by the least time
that the page has taken to decode a group, and only a quicker group corrects it. A record of every picture showed four causes.

| Cause | Evidence | Change |
|---|---|---|
| The fault came while the browser was still starting, and the standby's groups, being later, never corrected the first slow ones. | With the standby 400 ms behind, a steady 254 ms from before the fault to the end | The test waits until a group's worth has played in step. |
| The two encoders were as far apart as their start-up times. When an earlier source takes over, the picture jumps at once and the sound follows after decoding. | With the standby started 150 ms early, 276 and 396 ms for a moment, in both pages | One ffmpeg encodes both sources. A stall withholds its output. |
| Two pages decoded their groups at the same moment. | On two cores, after the changes above: 114-156 ms with two pages, and 15-132 (median 53) in 24 runs with one | Each page has its own test. |
| A joiner's first group was reset as stale after its timed eighth. Chromium stamps sound by counting samples, so its stamps were short ever after. The player places sound by the end of its buffer, whatever the stamps. | 1,966 and 2,075 ms; the decoder's input had a gap of 1,792 ms after 10 frames | The test records the times that go into the decoder. It can now see a gap in the sound, which the counted stamps hid. |

The suite also starved itself. It allowed two cores a file, but four files start 3 to 11 tests at once, so 32 cores began 28 meshes in the same second, and one test alone uses
18 s of CPU in its first 11. Those files now run after the others.

Wrong guess: that Chromium's software GPU was the cost. With `--disable-gpu` every process used as much CPU as before.

## The starved relay

A relay that runs every 500 ms sends each group in the same slot, since 500 divides the period. If 8 ms are enough for that, every group is about 300 ms late, and the page's patience
grows to match. It then has no reason to move, but the test demanded that it did. The 40 s were not reproduced on shared cores; pages there stayed for up to five groups,
with ages such as 2255, 2278, 2269, 2267 and 2274 ms, and left at the first group that missed its slot.

The test now starves the relay for four groups and then stops it. The page must have left by the end, as before, and no two groups may be more than 3 s apart, which only the first pair was held to.

## The same kind in the Go tests

On two cores the end-to-end test of the contribution recipes failed in 2 of 2 runs: both sources fell seconds behind the clock, and their groups were dropped as stale. Each mesh with
ffmpeg keeps over half a core busy, and the RTMP one up to 1.5 under the race detector. One such mesh for each core still failed under the race detector. One for every two cores passed, in 178 s against 172.
