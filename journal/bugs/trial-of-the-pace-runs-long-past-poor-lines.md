# With half the viewers on poor lines, a trial of the pace builds a queue of over 100 ms

**Found by** repeating a test in virtual time, which failed about once in 300 runs.

**How it shows.** A relay without `egress` has 1,000 viewers behind a full port, and half of them answer 100 ms late for their own reasons. Packets
usually queue at the port for under 60 ms, against 300 unpaced. In 3 of 668 runs a burst queued for 106 to 112 ms. In a few others every
burst queued for 70 to 90 ms until the run ended, some 20 s later. Links share that queue.

**Cause.** To find whether the port has become faster, `room.pacer` raises the pace for 200 ms, by up to double. It ends that trial when clearly more
probes are late than is usual. With half of them late anyway, that takes over 50 late probes, or 100 ms, where healthy lines need 3. If
more than 63% are usually late it never does. Which sends are probes depends on how the runners race, and that decides whether a bold trial begins
just below the port's rate. The pacer is the same in the last release.

**Tests.** `TestATrialOfThePaceEndsSoonDespitePoorLines`, in `internal/session/admit`, has the limit of 100 ms. `TestATrialThatDelaysEveryProbeEndsThoughMostAreUsuallyLate`, in `internal/core/egress`, needs no race.
`TestAFullNetworkIsSeenPastPoorLines` had that limit. It now runs the same case unmarked, and asserts only that bursts are paced: 250 ms.

**What was tried.**

| Change | Result |
|---|---|
| Keep trials to their least gain while many probes are late | No queue in 159 runs, but the rate stayed at under half of the port's: bursts took 860 ms, not 410. |
| Allow for chance no more than halfway from the usual share to all | The longest queue in 499 runs was 71 ms, and `internal/core/room`'s tests pass, so this is where to start. But it lets more trials fail by chance, which can [underrate a port](port-is-underrated-for-half-a-minute.md), and it was not run on a real port. |

**Fix.** The second of those. All of 750 more runs kept under 100 ms. No port was underrated in 1,000 seeds of `internal/core/room`, where only seed 934 fails, as it did.
