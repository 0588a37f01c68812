# An earlier source that returns late hides its lead (open in part)

**Found by** a sweep of the simulator, seed 2100012359 with `-sources mixed`.

**How it showed.** An edge had no source for 24 s. The earlier of a pair came back first, 4.2 s late and without timestamps. The other followed 0.2 s later, and its oldest group was served at 4.045 s of a budget of 4 s.

**Cause.** While it was alone, the late source passed for punctual, so its lead counted as known and groups carried no doubt. That finding was reviewed only while the source's reports were steady, and they had stopped being so when the other's numbers arrived.

**Fix.** `leadUnknown` in `splice/skew.go` also withdraws the finding from a source that is not steady, if it trails a steady live edge by more than skew and rough dates explain.

**Test.** The simulator's `earlier-source-returns-late-before-its-partner`. With `-near`, 85 of 600 seeds failed, and none does now.

**Cost.** Groups carry up to 0.5 s of doubt meanwhile, as they already do beside a late source that is steady.

**Still open.** A source that returns within the allowed skew of its partner looks as if it had always been there, to an edge that did not watch it before. The judge sets that aside up to 500 ms, and the edge allows 50 ms more for its dates.
One crowded seed in 20,000 fell in between, and ae1f77f5 fails it too. The test is `TestAnEarlierSourceThatReturnsJustBehindItsPartnerKeepsItsLead`. A cure would keep each source's lead in the mesh while nobody watches.

**A line-up does not help.** It names the pair, and not its skew. A pair that was always so sends the same, and the relays that saw the lead may have restarted.
The only safe rule holds 0.5 s against every first group of every pair, which makes a quarter of first viewers wait for the next.

**The first group is fixed since.** A later start is only a cost, so an edge now holds 0.5 s against a group that was over before it watched (`Unwitnessed` in `dating/skew.go`). Of 300 scenarios nearby, 220 failed and none does now.
A quarter of the newcomers who are an unwatched pair's first then wait for the next group, which is under 0.5 s and the skew away. Viewers who resume are spared, and so is a pair that another edge has measured.
Holding it against every first group was tried first, and cost a budget of 3 s the first group of a new pair (`TestAShortBudgetHasRoomForTheFirstGroupsOfASkewedPair`).

Later groups are still dated up to 0.5 s too young, which shows if they come that close to the budget. That case of the test is marked. A pair that was always so must be served those groups, and no wait tells the two apart.
