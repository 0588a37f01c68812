# Freezes of Shaka, and of hls.js on radio, are not counted

**Found by** a check of what the code assumes of other programs.

**How it showed.** With the manual's settings both froze for 6 s, and the relay counted none.

**Cause.** Shaka 5.3 never sets CMCD's `bs`, and hls.js sets it only on requests for pictures.

**Fix.** The browser package has `reportFreezes`, which goes by the media element's own events, and so serves any player. The packaged cache answers `access` for it. The manual gives that in place of the players' CMCD.

**Rejected.** Inferring a freeze from `su`, or from `sta=r` in CMCD's second version. Those mark every request of a freeze, and of a start too, so a relay would need a memory of each player, which no cache passes on.

**Test.** `hls-pairs.test.ts` expects a count for each browser that met an outage.

**Cost.** A page that keeps only the old settings still goes uncounted.
