# A slowed relay harms viewers before it has shed them

**Found by** the region's runs on [real machines](../region.md), where it caused nine freezes in ten.

**Partly open.** A relay now [hands over its excess](../leaving.md#a-slow-host) as its host slows it. That takes 2 s to notice and about 5 s to do, and a full relay's burst ends with only a tenth of a second to spare.
If a host takes half of the machine at once, [neighbours call most viewers away](../half-alive.md) within a second of the first slow burst. A few in a hundred still freeze or skip meanwhile. Stock viewers can't be handed over at all.

**Test.** `TestARelayWhoseHostSlowsDownHarmsNobody`, in `internal/check/world`, slows a host over 32 s. Some builds and seeds harm nobody, with under 0.1 s to spare, and others a few, which is marked. Before, 70 froze and 213 groups were skipped.
`TestARelayWhoseHostSuddenlyHalvesItHarmsNobody` does it in a second, and is marked too.

**Tried since,** on `slow-host.yaml`, once each. None ends the harm, about half of which is to stock viewers. Taking stolen time more seriously would also empty relays that [real hosts](../leaving.md#a-slow-host) leave sound, so none was kept.

| Breaches of P2, and viewers who froze | 68% in 12 s | 66% in 18 s |
|---|---|---|
| As it is | 26, 31 | 15, 45 |
| Neighbours call viewers away from a strain of 1.2, not 1.5 | 26, 31 | |
| Up to 30% are handed over each second, not 8% | 22, 22 | |
| Stolen time counts for about half as much again | | 4, 36 |
| Both of those | 8, 18 | 10, 16 |

**P4.** Its breaches of P4 had [a cause of their own](relay-blames-the-line-for-its-own-drops.md).

**Since.** [Four faults in the call](slow-relay-is-left-late-and-loudly.md) caused most of the skips.
Stolen time now counts [only past a third of the machine](../settling.md), since it had emptied sound relays.
