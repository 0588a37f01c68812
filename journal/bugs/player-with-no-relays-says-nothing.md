# The player says nothing if it has no relays

**Found by** an independent test of the clients.

**How it showed.** With a channel and `relays=""` it stayed `paused`.

**Cause.** That was taken for a page that had not finished setting it up.

**Fix.** It is an `invalid` error, which clears when relays are given. With no channel the player still rests.

**Test.** The test of errors in test/interop/player.test.ts.

**Cost.** None that is known.
