# In an outage, a player with a long budget emits one group again and again

**Found by** an independent test of the clients.

**How it showed.** With a budget of 30 s, the same `group` event came seven times. Nothing was shown twice.

**Cause.** The search for a rendition that plays took each one's cached last group for life.

**Fix.** Only a group from after the silence began ends the search.

**Test.** "a group that a relay has kept", in `web/test/player.test.ts`.
