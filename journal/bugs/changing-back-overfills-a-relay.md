# Changing back to a channel overfills a relay for good

**Found by** an independent test of crowds.

**How it showed.** At a full edge, 40 viewers changed to a channel of 64 kbit/s, and back 8 s later. 112 were then seated on a port for 95, and about 60 kept skipping.

**Cause.** A seat was freed at once, and newcomers took it. For 10 s it could still be exchanged, and an exchange needs no room. Each further change renewed the 10 s.

**Fix.** Room that can be exchanged stays booked, and counts as load (`room/booking.go`, `admit/change.go`). A thin seat does not renew a heavy one's booking. A seat that was kept for a stock viewer could be both exchanged and taken again, and now only one of the two. The same case seats 75, and nobody skips. [Keeping admission true](../keeping-admission.md) has the options.

**Tests.** `TestRoomThatCanBeExchangedGoesToNobodyElse` and `TestABookingEnds` in `internal/session/admit`, and "away and back" in `TestAFullEdgeWhoseLoadHasChangedSurvivesAFailover`.

**Cost.** Newcomers wait up to 10 s longer for room that was given up. A viewer who has no subscription for 2 s loses its claim, where it had 10 s.
