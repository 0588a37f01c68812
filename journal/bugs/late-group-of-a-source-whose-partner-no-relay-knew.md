# A late group can be 0.5 s over the budget if no running relay has heard of the earlier source (open)

**Found by** a review of the breaches that the documents admitted, and of the simulator's failing seeds.

**How it showed.** By reading. The earlier source of a pair dies, and every relay then restarts. Over 20 s later, the other source's groups come 1.5 to 2 s late, and are served though the earlier source would have made them stale.

**Cause.** Nothing tells that source from one that never had a partner. Its groups carry the doubt only if they are on time, which covers joiners and slow readers.

**Fix, in part.** A source with a cost above 0 was set up as a standby, so its late groups carry the doubt too. If such a source never had a partner, it loses groups from 1.5 s of lateness, not 2 s.
What is left is a source of cost 0 that trailed its partner.

**No rule is right in both cases.** Take two histories, with a budget of 4 s. In each the relays start, a source of cost 0 connects, and it later sends a group that is 3.75 s old by its own time.

| Before the relays started | The group is | So |
|---|---|---|
| A partner led that source by 0.5 s, and died | 4.25 s old | P3 forbids it |
| There was no partner | 3.75 s old | P4 forbids `unavailable` |

No relay keeps anything on disk or trusts a wall clock, and a source is not told of its partner's times. So every relay gets the same bytes at the same moments in both, and must answer alike.
Only a memory in the publisher could tell them apart. A stock publisher has none, and nor has one that was restarted with the relays. For our library's, if it outlives every relay, that would take a notice, a URL parameter and a flag in `Progress`; it is not built.

**Test.** `TestGroupsSayHowMuchEarlierTheyMayHaveBegun/a_lone_source's_late_groups` in `internal/core`, marked as expected to fail.

**Tried.** Holding the doubt against late groups too (`loneDoubt` in `splice/skew.go`) took every lone encoder that restarted 1.5 to 2 s late off the air for 24 s, though its groups were within the budget. That is far commoner, so it was undone.
