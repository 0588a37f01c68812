# An SRT output gives a protected channel to anybody

**Found by** a review of the design.

**How it showed.** The manual's first example listened on every interface, and a caller with no token or passphrase decoded the channel. `hitless publish --input` likewise put any caller, or any sender of UDP, on the air.

**Cause.** The passphrase was optional everywhere.

**Fix.** Beyond loopback, an SRT listener needs a passphrase or a stream id, and a unicast UDP input needs `source=`. `open=1` says that it is meant to be open. A multicast group stays as it was, since only a network that is set up for it delivers one.

**Tests.** `TestABadInputIsExplainedWithoutItsSecrets` and `TestAPortIsExposedUnlessItIsOnLoopbackOrSaidToBeOpen`. **Cost:** an upgrade step.
