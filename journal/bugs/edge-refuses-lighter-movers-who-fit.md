# An edge refuses movers who would fit if they are lighter than its own viewers

**Found by** an independent test of [the survivors' share](half-full-edge-refuses-movers-who-fit.md).

**How it showed.** One edge of three has 205 viewers. The other two have 158 at half the bitrate, so all would fit at the first. Those two pause, and 34 viewers skip 9 to 11 groups (P2), in two runs of two. Before 08d8cbad nobody skipped, in one run. Nor does anybody with 79 movers at the full bitrate.

**Cause.** By reading: `Site.divide` counts heads, and `Gate.SetShare` prices each like the survivor's own viewers. So the share seems not to fit, and `Room.Left` holds back a tenth.

**Fix.** Movers have [one test](../one-test.md), whatever the state of the site. The share, and the tenth that was held back, are deleted.

**Test.** `TestASurvivorTakesAllTheLighterMoversWhoFit`, in `internal/check/world`. Without the fix 25 skip.
