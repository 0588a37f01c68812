# HLS lists the break of a standby that has another feed

**Found by** an independent test of the fixes. It was never released.

**How it showed.** The standby had another feed, with an advert break. The main source stayed on the air, and its feed had no cue. HLS listed the break over its pictures.

**Cause.** A publisher [takes up its partner's breaks](relays-list-a-break-differently.md), and restates them in its groups. `runClock.adopt` compares their shifts only if the partner has stopped.

**Fix.** A source takes up only the breaks of one with its own shift.

**Test.** `TestASourceRestatesNoBreakOfAnotherFeed` in `test/feeds`.

**Cost.** A standby with its own timestamps no longer restates a break that began before it did.
