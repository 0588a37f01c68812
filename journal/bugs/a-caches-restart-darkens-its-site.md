# The packaged cache's restart darkens its site

**Found by** an independent test of overload.

**How it showed.** With 2,000 players who each had a token, nobody played after the cache's restart, direct viewers included.

**Cause.** Every token's check fell due at once. Each took a handshake, timed out behind the others, and took another.

**Fix.** Checks have upstreams of their own, with 64 connections to a relay for each of nginx's workers, so the bound grows with the cache. Those beyond it wait their turn, at 500 a second. One that then still finds no place fails, and its player asks again.

**Test.** "checks of tokens that fall due together" in `test/interop/cdn.test.ts`.

**What failed.** Failing the checks beyond the bound. They fall due together again every 10 s, and a busy worker starts hundreds in one pass, so players kept stopping for 39 s.

**Later dips were the measure's.** The rig took a player for dark after 3 s without a segment, and so failed half its runs, up to 30 s after the restart. Each dip was one channel, whose groups came within 20 ms of the second at which the cache fetches a new playlist.
Its Shakas then now and again had 4 s between segments, with more in hand, and did so before the restart too. Judged by their playheads, all 2,000 played from 5 s after the restart, in six runs of six on two cores.
