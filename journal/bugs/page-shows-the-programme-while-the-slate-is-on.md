# The page shows the programme while the slate is on the air

**Found by** an independent test of the live page and the player, in Chromium.

**How it showed.** With the slate taken, both it and main were `active`, and a relay with no viewers had main on the air and the slate `unknown`. A change to or
from the slate added no switch. The end of an outage that it had covered was a switch with a hit of 34 s, though nobody froze. A channel that had ended stayed
listed with only its slate.

**Cause.** The status came from the splicer of the real sources, which knows nothing of the slate. The page took a slate's lack of a health record for
ignorance.

**Fix.** The status is that of what viewers get. The filler reports each handover as a switch, and while the slate has the air no source is `active` and the
splicer's own switches are left out. An idle slate is `ready`, and a channel whose sources have finished is `ended`. A handover in an outage has a hit of 0.7 to
1 s, so it may raise `HitlessSwitchesSlow`, as the false one did.

**Test.** test/feeds/slate_status_test.go, and test/interop/desk-states.test.ts.
