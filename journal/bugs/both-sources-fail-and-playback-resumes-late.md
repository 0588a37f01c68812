# Playback resumes late after faults of both sources (open)

**Found by** sweeps of the simulator. These were shrunk and not traced, so the first two may be breaches that no relay could avoid.

| Seed | How it shows | Fail of 30 nearby, now and at ae1f77f5 |
|---|---|---|
| 2802090581, `-crowded` | The standby stalls and jumps as the main source's relay dies. Two groups are lost. | 16, 16 |
| 2806083578, `-sources mixed -lineup` | A late standby stalls, and the main source drops 0.7 s later. One group is lost. | 13, 13 |
| 2806087966, `-sources mixed` | Both count afresh. The first group comes 3.002 s after `renumbered`. ae1f77f5 fails the seed too, but nothing near this shrunk form of it. | 21, 0 |

**Test.** `TestPlaybackResumesInTimeWhenBothSourcesFail` in `internal/check/sim` is marked as expected to fail.
