# In a dense site, faults and slow hosts freeze some viewers

**Open.**

**Found by** `scenarios/scale/region.yaml` and `full-size.yaml` on real machines. It needs them: the scaled region in virtual time does not show it.

**How it shows.** About a hundred of a region's 300,000 viewers freeze in its seven faults.
When a host takes half of a relay's cores within seconds, thousands of its viewers freeze or skip, and its stock viewers are out for over 10 s.

**Cause.** An aligned burst takes about as long as a player's margin, and a relay needs 8 s to hand over its excess. [region.md](../region.md) and [full-size.md](../full-size.md) have the runs.

**At full size, at a0d9eab6.** 2,188 of 1.5 million viewers froze (0.15%), and one skipped. The worst single relay froze 1,113. P1, P3 and P4 held.
P2 was breached 123 times, by 18 ms in the one breach that was read. P5 was breached for 713 viewers, whose source changed four times with no fault. The refused change of channel is fixed.
