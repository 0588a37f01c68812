# Playback resumes late after faults of both sources

**Found by** sweeps of the simulator.

| Seed | How it showed | Cause | Fix | Fail of 150 nearby, before and after |
|---|---|---|---|---|
| 2802090581, `-crowded` | The standby stalls and jumps as the main source's relay dies. Two groups are lost. | The edge held the main source's copy whole, while the standby had its grace. The hedge was withdrawn as its path broke, and the copy with it. | A hedge that has brought a whole group outlasts its path. | 78, 0 |
| 2806087966, `-sources mixed` | Both count afresh. The first group comes 3.002 s after `renumbered`. | The edge started on the slow source's count, and left it only when that was a second late. | A count is kept only while its open group can end within a period, and the skew, of when viewers began to wait (`endsInTime`). | 95, 0 |
| 2806083578, `-sources mixed -lineup` | A late standby stalls, and the main source drops 0.7 s later. | [The judge](simulator-fails-seeds-that-break-no-promise.md). No source finished another group. | | 64, 0 |

**Test.** `TestPlaybackResumesInTimeWhenBothSourcesFail` in `internal/check/sim`.
