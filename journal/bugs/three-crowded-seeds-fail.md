# Three crowded seeds fail (open)

**Found by** a sweep of 8,000 fresh seeds in the simulator. None has been run on real processes.

| Seed | What happens | Test, marked as expected to fail |
|---|---|---|
| 960001182, and 972001526 of a later sweep | Both sources are behind one link that carries half of the channel or less. A viewer's source changes three times for that one fault. | `TestAPairBehindOneOverfullLinkDoesNotFlap` |
| 960000115, guessed | A source of four frames a group lags twice and drops out in between, and then its partner is away. It has caught up, but playback doesn't return with its first group that could be served. | `TestASourceOfFewFramesThatLagsTwiceAndDropsOutIsServedAgain` |
| 960001691, guessed | In the first groups of a track of two frames a group, its path is cut and the next best is slowed. Playback resumes after more than 3 s. | `TestAYoungTrackOfTwoFramesFindsAThirdPathInTime` |

**Cause.** Not traced. No fix has been tried.
