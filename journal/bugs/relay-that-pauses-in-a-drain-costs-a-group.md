# An ingress that pauses while it drains costs a group

**Found by** a tester who paused a relay 0.8 s into its drain.

**How it showed.** On a wide line, viewers of a lone source skipped a group and resumed after up to 4.5 s, though the source was publishing at its next relay already.

**Cause.** The publisher took the unanswered probe for a narrow line. It left the open group to the paused relay, and gave up the copy at the sound one.

**Fix.** While the old relay says nothing and the new one has confirmed all but the last 400 ms and a round trip, neither copy is given up. After 1 s the old one is closed, as before.

**Test.** `TestTheNextRelayGetsWhatADrainingOneFailsToTake`. The scenario holds on real relays, also at a round trip of 120 ms. `TestAFullUplinkIsNotTakenForADrainingRelaysPause` has a narrow line with no pause.

**Cost.** None was measured: on narrow uplinks, 96 drains skipped 37 groups with the fix and 45 without.

**What failed.** At first it was enough that the new relay had not been reported as behind. A tester who read that fix found that narrow lines then carried both copies for longer: 96 drains skipped 43 groups, for 32 without it.
Without the allowance for the round trip, 1 pause in 12 still cost a group at 120 ms.
