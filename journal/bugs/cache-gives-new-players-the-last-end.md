# The packaged cache gives new players the last programme's end

**Found by** an independent test of real HLS players.

**How it showed.** Nine of ten players who came in a programme's first seconds got the last one's `EXT-X-ENDLIST`. Others got a live playlist that was 53 s old.

**Cause.** `proxy_cache_use_stale updating` gives a copy of any age to everybody while the relay holds the one request for a new copy.

**Fix.** Nothing stale is served. nginx collapses only the requests for a file that it lacks, so a playlist's key has the present second in it. Without that, every request for an expired playlist would go to the relay until one was answered.

**Cost.** A request that meets another for the same new playlist waits 0.5 s, which is nginx's tick. While a relay is paused, players wait for the backup, where they got an old playlist at once. The cache keeps up to 60 small files for each playlist.

**Test.** "nginx gives nobody an old playlist while the relay holds a request, and asks once for a crowd", in `cdn.test.ts`.
