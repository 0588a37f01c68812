# A player's freeze is not counted after an outage

**Found by** "the player tells of a change of source, an outage and the end", in `test/interop`, once relays counted freezes only for channels that they know.

**Cause.** The web player reports at its first group after a freeze. After an outage that comes up to 0.25 s before the relay announces the channel again.

**Fix.** A channel that has a source in reach is known too.

**Test.** `TestAFreezeIsCountedThoughItsChannelIsYetToBeAnnounced`.
