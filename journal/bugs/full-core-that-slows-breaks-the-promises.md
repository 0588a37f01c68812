# A full core that slows makes its viewers skip, and refuses movers

**Found by** a tester of crowded relays.

**How it showed.** A core full of stock viewers ran for two thirds of the time, and they skipped up to 3,066 groups. After a slowing of 15% it refused a dead neighbour's viewers.

**Cause.** The cores were filled to 80%, and their bursts to 0.9 s of the 1 s that P2 leaves. The movers' room was kept against drift for the mean use only.

**Fix.** Newcomers fill the cores to 60%, and their bursts to 0.6 s. At two thirds of the speed, with a tenth more, that is 99% and 0.99 s. For the first eighth more than the newcomers, the bursts may reach 1.2 s, and the port 97%.

**Test.** `TestFullCoresThatLoseAThirdOfTheirSpeedKeepThePromises`, in `internal/core/room`, with no fault, the hottest source stalled, and a neighbour dead.

**Cost.** A core admits a quarter fewer library viewers, and a third fewer stock viewers of aligned channels.

**Limits.** Cores that lose more than a third still fall behind. At two thirds, second copies for everybody no longer fit, so if every source dies just then some viewers skip the group that P2 allows.
