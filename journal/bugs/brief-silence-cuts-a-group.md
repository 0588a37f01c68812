# A source that is silent for a moment is left in mid-group (a limit)

**Found by** [the recorded check](../independent-check.md), in four seeds, where an ingest was silent for about 0.2 s. Nothing was skipped, and only viewers of early frames saw the cut.

**Cause.** A group that is 190 ms overdue, from a source that sends nothing, goes to the standby.

**Why it stays.** Until it ends, such a silence is the start of a death, whose hit may be 250 ms. Any grace only moves the length at which the two are mistaken, and the longer ones were tried:

| Grace | What it did |
|---|---|
| 270 ms on every path | Viewers of full edges froze, since their second copies had that much less time. It is kept for [lossy paths](lost-packets-cut-a-group.md). |
| 350 ms, in 600 seeds of `-crowded` from 745000 | The p99 of a silent fault's hit rose from 310 to 385 ms. Changes of source fell from 1,194 to 1,186. |
| [From the viewers' deadline](../one-grace.md) | Five times the changes under recurring pauses |

The silence must cover the end of a group, and the next ones are waited out for half an hour.

**Test.** `TestBriefSilencesOfASourceCostOneCutAtMost` in `test/feeds` holds it to that answer. `TestASourceThatIsSilentForAThirdOfASecondKeepsItsGroup` demands no cut at all, as P5 does, and is marked.
