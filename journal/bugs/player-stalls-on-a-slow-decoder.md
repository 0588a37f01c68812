# The player does not step down for a decoder that is too slow

**Found by** a test of the player in virtual time.

**How it showed.** On a wide line the player climbed to a rendition that took three times its length to decode, and the picture nearly stopped.

**Cause.** The ladder went only by when frames arrived.

**Fix.** If the playhead leaves two groups in a row while the decoder is still busy with them, the ladder goes down one rung. One group is no proof, since a failover begins one late.
It tries that rung again after 2 minutes, and then after twice as long each time.

**Tests.** "settles on the most that it can play", in `web/test/player.test.ts`. No real decoder was slowed.

**Cost.** Each try spoils about three groups.
