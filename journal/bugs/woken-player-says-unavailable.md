# A player says `unavailable` when its tab wakes, and gives no plain reason

**Found by** an independent test of the live page and the player, in Chromium.

**How it showed.** A frozen tab on a healthy channel said "The channel is unavailable" for 2.5 s after it woke. The reason for a dead relay was "All promises
were rejected", and for a mistyped channel "remote error: 64".

**Cause.** The library gives a page that has not run 4 s to recover, but the player's own count of 9.5 s did not. The reasons were the messages of `Promise.any`
and of @moq/net.

**Fix.** The player gives the same 4 s. A failed dial, and each code that a relay may give without words, has a sentence.

**Test.** "a page that wakes from a freeze" in web/test/player.test.ts, and "the player says in plain words" in test/interop/player.test.ts.
