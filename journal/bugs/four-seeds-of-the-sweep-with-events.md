# Four seeds of the sweep with events break a promise (open in part)

**Found by** sweeps of `go run ./bench/sim -events`, of some tens of thousands of runs.

| Seed | How it shows | Test, in `internal/check/sim` |
|---|---|---|
| 8401196 | An edge restarts while the earlier source is away and the later one moves. Its first group is 4.145 s old (P3). | [Fixed](source-that-moves-is-level-with-itself.md) |
| 8100040 | An operator takes a source that lags by 0.95 s and sends five frames at a time. The next group comes just over 3 s after the last (P2). Seeds 8100434 and 8201262 do that with lags of 1.3 s, which the command refuses. | `TestATakeOfASourceThatLagsByASecondLeavesNoLongWait` |
| 8301966 | Within 0.4 s the edge starves, its link slows, its source lags and the standby truncates a group. Viewers resume late (P2). | `TestFourFaultsAtOnceOnSourcesWithNoClockAreMendedInTime` |
| 8500330 | A link carries 90% of the video's bitrate, and events too. 7 of 15 groups come, where the judge demands 10 (P2). | `TestALinkThatIsJustTooSlowCarriesMostGroupsBesideEvents` |

Only the last needs events. The three tests are marked as expected to fail.

**8100040.** The edge does as it is told, at the next boundary. The gap is the group's 2 s, the source's lag of 0.95 s and its jitter, and the taken source has no earlier group to give. Only refusing such a take would avoid it, and that was not tried.

**8301966.** The edge runs at 13%, so it acts about once in 0.87 s. At its first turn with the group overdue it asks the standby, which has cut that group and says nothing until its next. At the second it asks the third source.
The round trip takes 0.79 s, and the edge reads the answer at its third turn, just at the limit. Asking every standby at the first sign of trouble was tried, and left 4 failures of 200 nearby in place of 113.
But 17 of 3,000 seeds of `-narrow` then failed in place of 15, and three sent too many requests in place of one. It was not kept.

**8500330 is the judge's mistake.** It compares the link with the video's bitrate alone. This channel has only 20 kbit/s, and its six events a second take 15% of the link: a group crosses in 2.85 s, and in 2.42 s without them.
So the video has 77% of what it needs, for which the judge's own formula demands 6 groups. With no events, or with three or ten times the bitrate and the link, 15 groups of 19 come in place of 11, and the run passes. The judge was left as it is.
