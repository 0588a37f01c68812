# Four seeds of the sweep with events break a promise (open)

**Found by** sweeps of `go run ./bench/sim -events`, of some tens of thousands of runs. None is traced, and no fix was tried.

| Seed | How it shows | Test, in `internal/check/sim` |
|---|---|---|
| 8401196 | An edge restarts while the earlier source is away and the later one moves. Its first group is 4.145 s old (P3). | `TestAnEdgeThatRestartsWhileTheEarlierSourceReconnectsServesNoOldGroup` |
| 8100040 | An operator takes a source that lags by 0.95 s and sends five frames at a time. The next group comes just over 3 s after the last (P2). Seeds 8100434 and 8201262 do that with lags of 1.3 s, which the command refuses. | `TestATakeOfASourceThatLagsByASecondLeavesNoLongWait` |
| 8301966 | Within 0.4 s the edge starves, its link slows, its source lags and the standby truncates a group. Viewers resume late (P2). | `TestFourFaultsAtOnceOnSourcesWithNoClockAreMendedInTime` |
| 8500330 | A link carries 90% of the video's bitrate, and events too. 7 of 15 groups come, where the judge demands 10 (P2). | `TestALinkThatIsJustTooSlowCarriesMostGroupsBesideEvents` |

Only the last needs events. Each test is marked as expected to fail.
