# A punctual source of two frames a group is left as late (open)

**Found by** seed 3502026184 with `-crowded -sources mixed -lineup`. 68 of 150 scenarios near it fail, as at 2a768fc0.

**How it shows.** Three stock sources send a frame a second, with jitter. Eight seconds after the last fault has ended, the edge leaves a source that is 20 ms behind the others, as `late`.
Viewers of early frames have a group cut. Nothing is skipped or late.

**Cause.** Not traced. The edge hedges while no frame is due, so it may have changed its mind on whether the source sends each frame as its time begins (`sendsAtOnce`).

**Test.** `TestAPunctualSourceOfTwoFramesAGroupIsNotLeft` in `internal/check/sim` is marked as expected to fail.
