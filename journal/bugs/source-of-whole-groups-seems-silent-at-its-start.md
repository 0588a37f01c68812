# A source of whole groups seems silent at its second group

**Found by** seed 3809616 with `-crowded -lineup`.

**How it shows.** A viewer joins a pair in its first second. The cheaper source sends each group at once, with 35 ms of jitter, and the edge leaves it at its second group.
The viewer goes back to it after 14 s, so the source changes twice with no fault (P5). Nothing is skipped or late.

**Cause.** Until its ingress had timed its gaps, the source's next frame was expected at once. So when a group was 55 ms late, it counted as a second behind and got no grace. From 4 to 9 of 40 seeds failed.

**Fix.** An unknown gap is taken to be a whole period.

**Test.** `TestASourceOfWholeGroupsIsNotLeftAsItStarts` in `internal/check/sim`.
