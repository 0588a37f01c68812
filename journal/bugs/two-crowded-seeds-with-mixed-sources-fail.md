# Two crowded seeds with mixed sources fail (open)

**Found by** a sweep of 10,000 fresh seeds with `-crowded -sources mixed`.

| Seed | How it shows | Test in `internal/check/sim`, marked as expected to fail |
|---|---|---|
| 925003533 | Both sources are behind one link that carries 90% of a copy, and one sends whole groups. The source changes there and back every 20 s. | `TestSourcesBehindOneLinkThatIsTooNarrowSettle` |
| 925009321 | A source of single frames without timestamps slows twice. About 18 s later a viewer of the healthy standby skips a group. | `TestASourceOfSingleFramesThatSlowedTwiceCostsItsStandbyNoGroup` |

**Cause.** Not known, and no fix has been tried.
