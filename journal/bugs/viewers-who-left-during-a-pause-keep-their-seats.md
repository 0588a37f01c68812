# Viewers who left during a relay's pause keep their seats

**Found by** [a site's recovery](../recovery.md#what-is-left), where about 20 viewers stayed out for over 30 s, and traced on a site of three in virtual time.

**How it showed.** All three relays paused for 12 to 18 s. 38 s after the last had woken, 11 of 156 viewers were still refused, or 32 if all were on QUIC.

**Cause.** A viewer on QUIC who gives up on a paused relay leaves without a word that it hears. Such a seat is taken back after 10 s with no group, unless the relay was paused or stormed since the last. That excuse never ran out, so 31 viewers held two seats each.

**Fix.** It runs out 4 s after the trouble (`send/seat.go`). In two seeds all 156 then played within 14 s.

**Cost.** A viewer whose line stalls from a relay's pause until 4 s after it must ask for its seat again.

**Open.** A stock viewer whose connection has ended comes back as a newcomer, so a site at its limit can keep it out for good: 1 to 5 of 78 in a pair. Shedding from a relay that has no room for one more viewer was tried, and changed nothing, since the limit is the site's.

**Tests.** `TestViewersWhoLeftDuringAPauseKeepNobodyOut`, in `internal/check/world`. `TestAFullSiteTakesItsStockViewersBack` marks the rest.

**Why the rest stays.** A stock viewer who was watching and one who was being refused send a restarted relay the same hello and the same request, with no start group. The relay has kept nothing, so it can't let in the first and refuse the second.
Letting both in would give away the room that is kept for a neighbour's viewers.

Giving a pair's stock viewers the 2% overdraft that a larger site's have was tried too. In six seeds 2 to 6 of 78 still stayed out. They were refused by the emptier relay, whose reserve for the other's 65 viewers took 85% of its port.

In the test's run with 78 viewers, five stock viewers who had been watching stay out, while about three viewers who never were get seats. A library says which it is, so a site that has just restarted could serve stock viewers before library newcomers. That needs a new word between relays, and was not built.
