# Newcomers who wait for a seat get in as movers

**Found by** an independent test of the operator's promises.

**How it showed.** 200 library viewers came to a pair within 8 s. Up to 78 were admitted where one edge holds 58, so a crash left 9 to 20 dark for good.

**Cause.** A relay told a newcomer to park a spare while it was still waiting for a seat. Once refused, it asked on that spare, and a successor takes such a request for a mover's.

**Fix.** A viewer is told to park only once it has been admitted, or while its channel has no group, which a successor can see for itself (`viewer/successors.go`). Neither library picks a spare of its own before it has had a group of media.

**Test.** `TestARushOfNewcomersLeavesAPairItsReserve` in `internal/check/world`. Without the fix 125 play before the crash, and 87 after it.

**Cost.** A newcomer parks up to 250 ms later. A viewer of only a catalog, who needs no seat, has no spare.
