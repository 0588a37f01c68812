# The nginx recipe drops a player's bookmark

**Found by** a tester with real encoders and players.

**How it showed.** With timestamps ahead of the relay's clock, the cache did not pass `from` on. A player that has lived through a discontinuity can stop without it.

**Cause.** The bookmark then has a minus sign, which the recipe's pattern did not allow.

**Fix.** The pattern in `packaging/nginx-hls.conf` allows it.

**Test.** `TestTheCacheRecipePassesOnEveryBookmark` in `internal/session/hls`.

**Cost.** A copy of the recipe has to be edited.
