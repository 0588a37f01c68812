# An undeclared source is misdated in three ways

**Found by** sweeps of fresh seeds in the simulator. None has been run on real processes. The tests are in `internal/check/sim`.

| Seed | How it showed | Cause | Fix | Test | Of 300 nearby, failed before and after |
|---|---|---|---|---|---|
| 1000056431, mixed | A lite-04 source that sends a batch every 500 ms fell behind, and its groups were served 10 s old. | Its first group seemed long. Each wait for a batch counted as a stall, and each later group as its backlog, so it never got a period. | A group whose silences are alike is no backlog (`paysOff` in `guess/early.go`). | `unstamped-batches-are-no-backlog`, and `TestASourceOfSlowBatchesGetsAPeriodAndIsSeenToFallBehind` | 181, 0 |
| 1000093536, mixed | A joiner got a first group of two frames, 0.5 s over its budget. | The group had ended before the track was asked for, and its last frame was taken for new. | Once the next group has begun, a joiner starts there, as it did for a source without timestamps (`afterUndated` in `splice/deliver.go`). | `joiner-passes-over-a-group-that-was-already-whole` | 162, 0 |
| 960000115, guessed | A source of four frames a group lagged, reconnected and caught up, and stayed `unavailable`. | It had lost its period, without which its ingress could not see that it had made up the lag that edges had reported. | The ingress goes by the last period that it had (`feed/lag.go`). | `TestASourceOfFewFramesThatLagsTwiceAndDropsOutIsServedAgain` | 171, 0 |

**Cost.** In the second group of an undeclared track with up to four frames a group, a joiner can wait for that group to end.
