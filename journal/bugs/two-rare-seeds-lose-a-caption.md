# Two rare seeds with stock sources lose a caption (open)

**Found by** the sweep with events and mixed sources, in 2 of 2,500 fresh runs. Neither is traced, and no fix has been tried.

| Seed | How it shows | Marked test in `internal/check/sim` |
|---|---|---|
| 8600661 | A viewer joins a misaligned pair with no clock, and lacks the caption that is sent 0.15 s later. | `TestAJoinerOfAMisalignedPairWithNoClockGetsItsFirstCaption` |
| 8601737 | The only source left sends whole groups, and restarts. Its first caption never comes. | `TestTheFirstCaptionOfARestartedStockSourceOfWholeGroupsComes` |
