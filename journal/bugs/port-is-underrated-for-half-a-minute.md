# A relay refuses viewers with half of its port free, or movers by a hair

**Found by** a review of the breaches that the documents admitted, and of the simulator's failing seeds.

**How it showed.** `go test ./internal/core/room -seeds 500` failed 16 seeds. Fourteen filled as little as 22% of the port, and two refused two movers each.

| Cause | Fix |
|---|---|
| The first figure for a port is rough and low. One trial that poor lines failed by chance then put the next off for 30 s. | For its first 30 s a rate is tried again at once, while it keeps viewers out. |
| One run of eight probes that failed by chance blocked any rise for the 6 s that it was kept. | The next three runs may clear it. |
| The figure fell after the relay had filled, which took the movers' room. | The first eighth more than the newcomers may use 97% of the port. |

**Test.** That command passes. So does the default run of 12 seeds. The test counts the cores' share against their [lower limit](full-core-that-slows-breaks-the-promises.md).

**Cost.** More trials in a full port's first 30 s, each of which can cost some viewers a packet.

**What is left.** Of seeds 500 to 999, one fails: 934 fills a port that drops early to 86% with half of the lines poor, and three viewers freeze when a neighbour dies. Nobody skips.
`TestAPortThatDropsEarlyAndHasManyPoorLinesIsNotFilledTooFar` showed it. Nobody freezes there now that every viewer has [one deadline](../one-queue.md).
Cutting the rate to 90% or 87% of the first loss, in place of 93%, froze 15 and 13. Admitting 4% fewer at a port that is known to drop changed nothing. Neither was kept.
`Pack` still books one batch for a library viewer's second copy on QUIC.
