# hls.js gives up at a relay that lists an outage which it did not see

**Found by** an independent test of the clients.

**How it showed.** The only source died, and then a cache's first relay. The other answered each playlist after 6 s, and through the cache after up to 12 s. Two of six players with their defaults stopped for good.

**Cause.** Every request first waited for the channel to appear, as one does for a player that is started with its source.

**Fix.** A playlist whose gaps the relay can list does not wait.

**Test.** `TestARelayThatNeverHadTheChannelListsTheGapsOfItsOutage`, in `test/feeds`, now bounds the answer's time.

**Left.** When the source returns, such a relay's playlist begins with the first new group, where one that saw the outage lists gaps before it. Shaka then resumed after 22 s in place of 10, in five runs of six, and stayed that much further behind.
The relay no longer knows then that the earlier numbers were an outage, and a gap for a group that another relay has listed would break P1. `TestAPlaylistSlidesAtOnceAfterAnOutageThatItsRelayDidNotSee` is expected to fail.
