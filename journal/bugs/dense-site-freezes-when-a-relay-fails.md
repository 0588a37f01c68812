# In a dense site, faults and slow hosts freeze some viewers

**Open.**

**Found by** `scenarios/scale/region.yaml` on real machines. It needs them: the scaled region in virtual time does not show it.

**How it shows.** Each of the seven faults froze from 1 to 1,700 of 300,000 viewers. A drain overflowed its relay's port, and 94 groups were skipped. A relay whose host withheld 4 of its 8 cores froze 14,000.
In those two cases ten groups came over the budget, the first to stock viewers on TLS at 4.2 and 4.4 s. When half the relays paused, the rest lost half of their own viewers.

In another run three hosts withheld cores from the start, so the other relays were fuller. The sources' death then darkened half the region for about a minute, and some 16,000 groups came over the budget.

**Cause.** An aligned burst takes 0.7 s of a player's 1 s of margin, so little more is needed to freeze those at its end. [region.md](../region.md) has the runs, and what is left.
