# The browser library loses a channel's last group, and says `ended`

**Found by** a tester of the libraries.

**How it showed.** A channel ended cleanly while the page was busy, or its line stood still, for about a second. The last group had arrived whole and fresh, and was never handed over.

**Cause.** @moq/net drops the groups that it is still reading when the subscription's FIN comes. The relay paused 300 ms before the FIN, and a longer stall brought both together.

**Fix.** A client that takes notices is told of the end by its notice, which follows those of all its groups. Both libraries leave once they have read those groups. The relay sends the FIN when the last group is stale, or after 5 s.

**Test.** `TestALibraryIsToldOfTheEndAndGetsNoFINWhileItsLastGroupIsFresh`, and "ended waits for the last group that the relay has named" in web/test/driver.test.ts. `TestEndedComesAfterTheLastGroupAndAPause` now has the old pause for a stock viewer, and the new wait for a library.

**Cost.** An older library learns of the end up to 1.7 s later with the default budget, and 4.7 s with a long one. The fix needs the new relay.

**Tried.** On paper, putting off the close of the track within the library. @moq/net also forgets the subscription, so a group whose stream it had yet to look at would still be lost.
A stock @moq/net player keeps the 300 ms: it has no notices, and goes by the channel's withdrawal too.
