# Viewers pass through a third source on their way to the second

**Found by** a sweep of crowded seeds in the simulator.

**How it showed.** Of three sources, the third leads the others by 0.4 s. Each time the source in use failed, viewers went to the third, and 6 s later to the second, which ranks higher. After three faults that made four changes, where P5's check allows three.

**Cause.** A standby was passed over whenever another had the group already, even if it would finish the group as soon as the failed source would have.

**Fix.** Such a standby is counted on, and nobody else is asked (`keepsSchedule` in `splice/standby.go`).

**Test.** `TestThreeSourcesSettleAfterTwoDrains` in `internal/check/sim`. Of 300 scenarios near it, 220 failed and one does. In that one the third source is the only one that is back when the next fault comes.
Its four changes are three failovers and a failback, and the judge doesn't take the exits that end two simulated drains for faults.

**Cost.** Viewers get that group at its usual time, and not up to 500 ms early.

**Tried.** Restarting the judge's count at the end of a simulated drain. That passed the test and hid the needless change, so it was undone.
