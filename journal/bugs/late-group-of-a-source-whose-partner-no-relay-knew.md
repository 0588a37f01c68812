# A late group could be 0.5 s over the budget if no running relay had heard of the earlier source

**Found by** a review of the breaches that the documents admitted, and of the simulator's failing seeds.

**How it showed.** The earlier source of a pair died, and every relay then restarted. Over 20 s later, the other source's groups came 1.5 to 2 s late, and were served though the earlier source would have made them stale.

**Cause.** Nothing told that source from one that never had a partner. With a budget of 4 s, a group that is 3.75 s old by its own time must be dropped in the one history and served in the other, and the relays get the same bytes in both.

**Tried first.** Every lone source's late groups carried the 0.5 s of doubt, but for one that had come back late. A lone source that fell 1.75 s behind, or 0.7 s with groups of 3 s, was then off the air for 22 s.

**Fix.** The missing fact is stated. Doubt needs a partner (`leadUnknown` in `dating/skew.go`): routing has seen one, the line-up lists one, or the source has a cost above 0 or says `paired=1`. A line-up that lists one source outranks the last two.
The promise of freshness now asks for the allowance only then. The rules for a relay's first 20 s, and for a source that comes back late, are gone.

A lone source with no timestamps and no period keeps the allowance, because its dates are guessed from arrivals. Without it, `stall-between-early-batches.yaml` is served a group 4.26 s old.
One with a period and no timestamps keeps 150 ms. The allowance had hidden that its dates can be 50 ms late when it slows: one mixed seed in 20,000 showed it, and 1,009 of 1,500 near it. None does now (`lone-source-without-timestamps-slows.yaml`).

**Tests.** `TestGroupsSayHowMuchEarlierTheyMayHaveBegun` has each way to name a partner, for a source that is on time, falls behind, or comes back late. Its three cases that asked for doubt with no partner named were replaced by those.
`TestALoneSourceThatFallsBehindWithinTheBudgetLosesNoGroups` has lost its mark.

**Cost.** A pair's survivor of cost 0 that says nothing, outside the line-up, is taken for a lone source once every relay has restarted.

**Narrowed since.** If the survivor's ingress has stayed up and edges have kept watching, it [tells them the lead](survivor-loses-groups-within-the-budget.md), whether or not they know of the partner.
