# The player is dark while only its lowest rendition is dead

**Found by** an independent test of the clients.

**How it showed.** With the smaller of two renditions stopped, `<hitless-player>` said `unavailable` for good.

**Cause.** It starts on the lowest rendition, and tried a higher one only after a group of that.

**Fix.** While the lowest brings no frame, the others are tried in turn. One that plays becomes the floor to which the player descends.

**Test.** "find a rendition that plays", in web/test/player.test.ts.

**Cost.** Such a player starts 3 s late. In a channel's outage a player has one more subscription, which changes every 3 to 12 s.

**Tried, and left.** Playing each rendition in turn was not built: an outage would end with the player on any of them.
