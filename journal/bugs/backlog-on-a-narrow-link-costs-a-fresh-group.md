# A backlog on a narrow link costs a fresh group (open)

**Found by** the check of the promises from outside, once. The lead brought it back with a scenario for `test/promises`.

**How it shows.** A lone source stalls from 12 to 17 s and sends its backlog, over a link of 1.33 copies. The group that ends at 20.3 s arrives at 21.6 s, and is the first that anybody gets. A viewer with a budget of 3 s skips it.
It happens with or without a viewer who has a long budget.

**Cause.** Two groups of the backlog are still within the default budget at 17 s, so they are sent. The test's link queues up to 1 MB, and has taken them long before its receiver has measured the rate.
They hold it for 3.1 s, and both arrive too late to be served. The receiver reckons that a group which it gives up frees the link at once, since it can't see how much is in the queue.

**Test.** `TestSequences/backlog-on-a-narrow-link` is marked as expected to fail.

**Considered, and not built.**

| Change | Why not |
|---|---|
| Shed by the smallest budget, even below the default | The decision comes after the queue has taken the groups. |
| Assume that a group which is given up still crosses whole | Behind a short queue, that drops a group which would have come in time. |
| Pace every backlog until its link has shown room | It slows each failover on wide links. |

A fix needs the sender to say how much it has written beyond what the receiver has read, by a way that doesn't wait in that queue, or to limit that amount.

**Worse at other phases.** The last check of the promises ran the scenario with seed 81733. Viewers with the default budget resumed 11.6 s after the backlog, one 13.4 s after it, and missed four groups. Stock viewers got `unavailable`.
That was so in four runs of four, and with the relays of 96b7211 too. The mark now covers every library viewer.
