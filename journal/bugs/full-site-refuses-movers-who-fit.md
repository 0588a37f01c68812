# The last edge of a site refuses movers who would fit

**Found by** an independent test of the last changes to admission.

**How it showed.** A site of three edges has 284 viewers, whom one edge would admit as newcomers. Two edges pause or die. Twenty viewers skip two to seven groups (P2), and newcomers can be admitted meanwhile. Before 08d8cbad nobody skipped more than one.

**Cause.** In a full site, `Room.Left` gives movers nine tenths of the newcomers' room, even if the rest of them would fit.

**Tried.** Holding the tenth back only at a relay that its own viewers had filled to half or more. That mended this case in four runs of four, but [not others](half-full-edge-refuses-movers-who-fit.md), where the fix, its tests and its cost are.
Undoing [the tenth](survivors-of-half-a-site-take-too-many-movers.md) would have brought that bug back.
