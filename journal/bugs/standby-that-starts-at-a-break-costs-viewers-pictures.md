# A standby that started at a break cost viewers of a healthy source

**Found by** an independent test of feeds.

**How it showed.** It started a group before a break that had a scene cut 1 s later. Viewers lost 1 s of picture and sound, and 3.5 s at the next break.

**Cause.** The newcomer took the first two keyframes that were a group apart for its grid, so it cut other groups than its partner, under the same numbers. It had one whole first, and the edge changed to it.

**Fix.** If a keyframe that it holds is on its partner's grid, and the grid that it has found is not, it cuts from that keyframe.

**Tests.** `TestAStandbyThatStartsJustBeforeABreakCutsItAsItsPartnerDoes`, seeded, in `test/feeds`.

**What is left.** In 7 of 30 such stories viewers still change source, and lose nothing. The newcomer has seen no scene cut, so it cuts at once where its partner waits for the boundary.
