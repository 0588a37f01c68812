# A slowed relay harms viewers before it has shed them

**Found by** the region's runs on [real machines](../region.md), where it caused nine freezes in ten.

**Partly open.** A relay now [hands over its excess](../leaving.md#a-slow-host) as its host slows it. That takes 2 s to notice and about 5 s to do, and a full relay's burst ends with only a tenth of a second to spare.
If a host takes half of the machine at once, [neighbours call most viewers away](../half-alive.md) within a second of the first slow burst. A few in a hundred still freeze or skip meanwhile. Stock viewers can't be handed over at all.

**Test.** `TestARelayWhoseHostSlowsDownHarmsNobody`, in `internal/check/world`, slows a host over 32 s. Some builds and seeds harm nobody, with under 0.1 s to spare, and others a few, which is marked. Before, 70 froze and 213 groups were skipped.
`TestARelayWhoseHostSuddenlyHalvesItHarmsNobody` does it in a second, and is marked too.
