# A joiner takes the wrong count, and an old report renumbers a track

**Found by** sweeps of 100,000 fresh seeds in the simulator. None has been run on real processes. The fixes are in `splice/count.go`, and the tests in `internal/check/sim/testdata`.

| Seed | How it showed | Cause | Fix | Test | Of 300 nearby, failed before and after |
|---|---|---|---|---|---|
| 1000030098, mixed | With frames of 1 s and a budget of 3.5 s, a joiner started on a stray count. | A long frame was taken off a date twice, so the channel's count seemed too late. | It is taken off once (`noteTooOld`). | `joiner-keeps-a-count-of-long-frames` | 271, 0 |
| 1000079016, mixed | Behind an all but dead link, a joiner started on a stray count, though another path led to the channel's. | Reports that were stuck behind the link looked like a stalled source's. | A stray count waits for 1.5 s while a source that isn't stray is live, and detours are tried (`firstCount`). | `joiner-looks-for-a-path-to-the-channels-count` | 271, 0 |
| 1000060842, mixed | Behind a long link, a joiner changed count and back, and missed a group. | Its count's latest group had grown too old, 0.4 s before the next was whole. | A group that is about to end is waited for (`nextIsNear`). | `joiner-waits-for-a-group-that-is-near` | 57, 0 |
| 1001019725, crowded | Viewers were told `renumbered` when their only source came back after a clean end. | A detour whose link had just been cut gave its last report, of an earlier group. | A new count's group must have begun after the last one delivered (`countsAfresh`). | `old-report-is-no-new-count` | 123, 0 |

**Cost.** If the channel's own count has really stalled, a joiner starts on a stray one up to 1.5 s later.
