# At a busy edge, a standby that leads still sets its players' pace (open)

**Found by** an independent test of the relay's latest changes.

**How it showed.** An edge with `egress: 60Mbit/s`, in a site of two, had 48 library viewers of 500 kbit/s. The standby led by 450 ms and was on the air for 20 s. For 40 of the viewers its groups came 450 ms sooner than the main source's, before and after. That is what happened before [the fix](a-leading-standby-sets-the-players-pace.md), and such a player has half its margin for the next fault. With 4 viewers nobody lost any. No second fault was tried.

**Cause.** `Turn.hold` adds the lead only up to `ResumeWithin` less the period, which is 750 ms with groups of 2 s. `room.Hold` has the same limit, so a viewer whose hold is full gets nothing added. On a thin channel most holds are.

**Mended for the libraries** by [the fixed age](../fixed-age.md), which goes by the earlier source. It is open for stock viewers.

**Test.** None: seen on real processes.
