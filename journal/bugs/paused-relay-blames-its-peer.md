# A relay that was paused blames its peer

**Found by** an independent test of the live page and the player, in Chromium.

**How it showed.** After a pause of 10 s, a relay's page said that a switch came because its peer had failed, which it never did.

**Cause.** Its links had timed out meanwhile, so routing had the peer as lost at about the time of the switch.

**Fix.** A failover within 5 s of the end of a pause of over 1 s says that the relay was paused, and names no other. A real failure in those 5 s goes unnamed.

**Test.** `TestASwitchAfterARelaysOwnPauseSaysSo` in internal/core, and `TestASwitchAfterAPauseOfThisRelayBlamesNoOther` in internal/relay.
