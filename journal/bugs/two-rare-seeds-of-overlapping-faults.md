# Two rare seeds of overlapping faults (open)

Neither is traced. Each has a test in `internal/check/sim` that is marked as expected to fail.

| Seed | How it shows | At 2a768fc0 | Test |
|---|---|---|---|
| 4104000025, with `-crowded -lineup` | An edge wakes from a pause just as its only ingress pauses, and sends over 150 requests in a second. | Passes | `TestAWokenEdgeDoesNotSpinWhileItsIngressIsPaused` |
| 4105002399, with `-sources mixed` | A source with no clock stalls for 36 s behind a slow link, and its standby dies. Viewers are then told `renumbered`, though it kept its count. | Fails | `TestALongStallWithNoClockIsNoNewCount` |
