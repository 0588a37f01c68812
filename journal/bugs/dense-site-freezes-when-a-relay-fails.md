# In a dense site, one relay's failure freezes its neighbours' viewers too

**Open.**

**Found by** `scenarios/scale/site-overload.yaml` on real machines. It needs them: `region-packets.yaml` shows a small form on ten cores, and there is no test in virtual time.

**How it shows.** With 18,000 viewers on each of eight relays, a crash and restart cost 30,000 to 76,000 freezes, most of them other relays' viewers', and P2 to P4 were breached. With no fault, a relay whose
transmit queue overflows can lose two fifths of its viewers. Stock viewers on TLS got groups up to 4.6 s old. When half the relays paused, the rest lost many of their own viewers too.

**Cause.** Moves need more handshakes than the neighbours have time for, and late groups set off more moves. [errands.md](../errands.md) has the runs, what rationing gained, and what is left.
