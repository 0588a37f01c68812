# In a dense site, faults and slow hosts freeze some viewers

**Open.**

**Found by** `scenarios/scale/region.yaml` and `full-size.yaml` on real machines. It needs them: the scaled region in virtual time does not show it.

**How it shows.** Up to 300 of a region's 300,000 viewers freeze in its seven faults, and up to 78 skip. At full size 0.15% froze. A few resume late (P2), are refused for some seconds (P4), or keep changing source (P5).

**Cause.** An aligned burst takes about as long as a player's margin, and relays on slow hosts leave their neighbours little room. [region.md](../region.md#what-is-left) and [full-size.md](../full-size.md#the-second-run) have the runs, and what was not traced.
