# After a move, the Go library gives timestamps with the wrong timescale

**Found by** a tester of the client libraries.

**How it showed.** A viewer moved from a relay that counted at 48,000 to one that counted at 44,100, and `Group.Timescale` stayed at 48,000.

**Cause.** Only the first relay was asked. The browser library always asked each.

**Fix.** Each request asks, and a group has its own relay's answer.

**Test.** `TestAGroupHasTheTimescaleOfTheRelayThatSentIt`, in `client`.

**Cost.** One more short request with each subscription. `Timescale` can change between groups.
