# A slowed relay harms viewers before it has shed them

**Found by** the region's runs on [real machines](../region.md), where it caused nine freezes in ten.

**Partly open.** A relay now [hands over its excess](../leaving.md#a-slow-host) as its host slows it. That takes 2 s to notice and about 5 s to do, and a full relay's burst ends with only a tenth of a second to spare.
So a host that takes half of the machine within a few seconds still freezes the burst's last viewers. Stock viewers can't be handed over at all.

**Test.** `TestARelayWhoseHostSlowsDownHarmsNobody`, in `internal/check/world`, slows a host over 32 s. Some builds and seeds harm nobody, with under 0.1 s to spare, and others a few, which is marked. Before, 70 froze and 213 groups were skipped.
