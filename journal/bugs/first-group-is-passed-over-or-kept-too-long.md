# A joiner's first group is passed over, or kept too long

**Found by** a sweep of fresh seeds with mixed sources. Neither has been run on real processes. The tests are in `internal/check/sim/testdata`.

| Seed | How it showed | Cause | Fix | Test | Of 300 nearby, failed before and after |
|---|---|---|---|---|---|
| 1240001439 | Beside a stalled source, a joiner started just after 3 s. | It passed over a copy that seemed short, and asked for no other while the next group came in time. | That counts as trouble for as long as the group is fresh (`leavesJoinerOut`, [since deleted](../splicer-rules.md)). | `joiner-fetches-a-group-that-it-passed-over` | 176, 0 |
| 1240007814 | A first group of two frames came 0.2 s over the budget. It was never in a release. | It had ended before the track was asked for, and was held back until the other source had finished the next. | Word of a later group from any source passes it over (`afterUndated` in `splice/deliver.go`). | `joiner-passes-over-a-group-that-another-has-left` | 209, 0 |

**Cost.** A second copy of a joiner's first group may be fetched.
