# In a dense site, faults and slow hosts freeze some viewers

**Open.**

**Found by** `scenarios/scale/region.yaml` and `full-size.yaml` on real machines. It needs them: the scaled region in virtual time does not show it.

**How it shows.** About a hundred of a region's 300,000 viewers freeze in its seven faults.
When a host takes half of a relay's cores within seconds, thousands of its viewers freeze or skip, and its stock viewers are out for over 10 s.

**Cause.** An aligned burst takes about as long as a player's margin, and a relay needs 8 s to hand over its excess. [region.md](../region.md) and [full-size.md](../full-size.md) have the runs.
