# A track of single pictures changes its source twice with no fault

**Found by** a tester who read the fix for short groups, in the simulator. That fix had caused it.

**How it showed.** The main source trailed by 478 ms. Viewers were moved to the standby at their second group, and back 12 s later.

**Cause.** The first group now waited until both sources had ended it, and the edge learnt their skew from that. But each sends its latest picture when it is first asked, so they seemed to be in step.

**Fix.** A source's first group teaches no skew if it is a single frame.

**Test.** The simulator's `first-pictures-show-no-skew`.

**Cost.** None.
