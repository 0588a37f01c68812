# An ingress that pauses while it drains costs a group

**Found by** a tester who paused a relay 0.8 s into its drain.

**How it showed.** On a wide line, viewers of a lone source skipped a group and resumed after up to 4.5 s, though the source was publishing at its next relay already.

**Cause.** The publisher took the unanswered probe for a narrow line. It left the open group to the paused relay, and gave up the copy at the sound one.

**Fix.** While the old relay says nothing and the new one is not behind, neither copy is given up. After 1 s the old one is closed, as before.

**Test.** `TestTheNextRelayGetsWhatADrainingOneFailsToTake`. The scenario holds on real relays.

**Cost.** A narrow line can carry both copies for up to 0.6 s longer.
