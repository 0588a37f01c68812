# hls.js gives up at a relay that lists an outage which it did not see

**Found by** an independent test of the clients.

**How it showed.** The only source died, and then a cache's first relay. The other answered each playlist after 6 s, and through the cache after up to 12 s. Two of six players with their defaults stopped for good.

**Cause.** Every request first waited for the channel to appear, as one does for a player that is started with its source.

**Fix.** A playlist whose gaps the relay can list does not wait.

**Test.** `TestARelayThatNeverHadTheChannelListsTheGapsOfItsOutage`, in `test/feeds`, now bounds the answer's time.
