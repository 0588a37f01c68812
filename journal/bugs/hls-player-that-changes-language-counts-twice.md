# An HLS player that changes language counts twice

**Found by** an independent test of the live page and the player, in Chromium.

**How it showed.** The channel had two viewers for about 10 s.

**Cause.** Players are counted by the fetches of a segment, summed over the sound tracks, and one that changes language fetches the same stretch again.

**Fix.** Beside any pictures, only the busiest sound track counts. So those who only listen to such a channel, in different languages, are counted low. A
channel with no picture still counts a change twice.

**Test.** `TestAPlayerThatChangesLanguageIsCountedOnce` in internal/session/hls.
