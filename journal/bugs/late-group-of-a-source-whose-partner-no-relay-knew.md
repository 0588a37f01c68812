# A late group can be 0.5 s over the budget if no running relay has heard of the earlier source (open in part)

**Found by** a review of the breaches that the documents admitted, and of the simulator's failing seeds.

**How it showed.** The earlier source of a pair dies, and every relay then restarts. Over 20 s later, the other source's groups come 1.5 to 2 s late, and are served though the earlier source would have made them stale.

**Cause.** Nothing told that source from one that never had a partner. Its groups carried the doubt only if they were on time.

**No rule is right in both cases.** Take two histories, with a budget of 4 s. In each the relays start, a source of cost 0 connects, and it later sends a group that is 3.75 s old by its own time.

| Before the relays started | The group is | So |
|---|---|---|
| A partner led that source by 0.5 s, and died | 4.25 s old | P3 forbids it |
| There was no partner | 3.75 s old | P4 forbids `unavailable` |

No relay keeps anything on disk or trusts a wall clock. Unless the source says which it is, every relay gets the same bytes at the same moments in both, and must answer alike.

**Fix.** Freshness comes first, so a lone source's late groups carry the doubt too (`loneDoubt` in `splice/skew.go`). The exception is a source that comes back late, after a restart or a move, to an edge that has seen it on time.
That exception is not made for one that has a cost above 0, or says `paired=1` in its URL. A relay tells the Go library's publisher when its channel has another source, and the publisher says so to every later relay. The ingress passes it on as a flag in `Progress`.

**Still open** for a source of cost 0 that trailed its partner, is stock or was itself restarted since, and lacks `paired=1`. It lasts from its late return until it is on time or the live edge, which is at most 24 s.

**Tests.** `TestGroupsSayHowMuchEarlierTheyMayHaveBegun` in `internal/core`, whose case "a lone source that comes back late" is marked as expected to fail, and `TestAPublisherTellsItsNextRelayThatItHadAPartner` in `client`.
`TestALoneSourceThatReturnsLateLosesNoMoreGroups` holds the exception, and counts the doubt as a viewer's session does.

With real processes, a source fell 1.75 s behind for good, 30 s after its relay had restarted:

| The source | Before | Now |
|---|---|---|
| Had a partner before the restart, and reconnects | Served 3.7 s old by its own time | 10 groups dropped, and `unavailable` |
| Never had one, and reconnects | Served | Served |
| Never had one, and stays connected | Served | 11 groups dropped, and `unavailable` |

**Cost.** The last row. With 2 s groups and a budget of 4 s, a lone source's groups are dropped from 1.5 s of lateness, not 2 s, wherever on the way that arises; with a budget of 3 s, or with 3 s groups, from 0.5 s.
If the source itself stays that late, it is off the air for about 22 s, until it counts as the live edge.
With real processes, one with 3 s groups that fell 0.7 s behind lost 8 groups at the default budget, and 9e1a9ae lost none.
`TestALoneSourceThatFallsBehindWithinTheBudgetLosesNoGroups` shows both, and is marked as expected to fail. No fix exists under default settings: it is the second history above, and serving it serves the first over the budget.
Nothing that a relay sees later separates them, since the lost partner's lead counts for as long as the channel runs. A viewer with 0.5 s more budget gets those groups.
A relay of protocol version 3 or less does not pass the flag on.

**Tried.** Without the exception, every lone encoder that restarts 1.5 to 2 s late is off the air for 24 s, which `TestALoneSourceThatReturnsLateLosesNoMoreGroups` forbids.
