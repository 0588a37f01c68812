# A punctual source of two frames a group is left as late

**Found by** seed 3502026184 with `-crowded -sources mixed -lineup`. 68 of 150 scenarios near it fail, as at 2a768fc0.

**How it shows.** Three stock sources send a frame a second, with jitter. Eight seconds after the last fault has ended, the edge leaves a source that is 20 ms behind the others, as `late`.
Viewers of early frames have a group cut. Nothing is skipped or late.

**Cause.** For a while the edge took the source to send each frame as its time begins, and measured its transit from births that were 0.9 s later. When it changed its mind it kept that transit, which may rise by only 40 ms a group.

**Fix.** A route's transit is measured afresh when its births are moved back. None of the 150 scenarios fails now.

**Test.** `TestAPunctualSourceOfTwoFramesAGroupIsNotLeft` in `internal/check/sim`.
