# hls.js that joins near a gap never starts

**Found by** an independent test of the clients.

**How it showed.** After a lone encoder's restart, six of 14 players that joined a second apart had shown nothing 40 s later. So had four that joined during an outage.

**Cause.** hls.js never gets out of a gap that it starts in. `EXT-X-START` was meant to prevent that, but the sound starts a segment earlier when its playlist is one longer.

**Fix.** An index that is written while a gap is listed puts the start of that outage in its links. Those playlists begin after it, as soon as it is over. All the players of five runs then started.

**Tried.** Doing so only once the outage was over left those four stuck.

**Test.** `TestAPlayerThatJoinsAfterAnOutageFindsNoGapUntilTheNext`.

**Cost.** Such a player's first playlists are short. An older relay lists the gaps.
