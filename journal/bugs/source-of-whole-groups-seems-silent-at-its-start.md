# A source of whole groups seems silent at its second group (open)

**Found by** seed 3809616 with `-crowded -lineup`.

**How it shows.** A viewer joins a pair in its first second. The cheaper source sends each group at once, with 35 ms of jitter, and the edge leaves it at its second group.
The viewer goes back to it after 14 s, so the source changes twice with no fault (P5). Nothing is skipped or late.

**Cause.** Not traced. It began with 1bc51e42: 4 to 9 of 40 seeds of that scenario fail, and none at 2a768fc0.

**Test.** `TestASourceOfWholeGroupsIsNotLeftAsItStarts` in `internal/check/sim` is marked as expected to fail.
