# The packaged cache redirects a preflight, and refuses a long chain

**Found by** a check of what the code assumes of other programs.

**How it showed.** With a token that gives a session, hls.js never started if it sent any header of its own. And with two intermediates in the `public-cert`, the cache answered 500.

**Cause.** The redirect to the session was also given for `OPTIONS`, which no browser follows. nginx verifies to a depth of 1 by default.

**Fix.** `OPTIONS` goes to the relay, and the depth is 5.

**Test.** The last lines of "nginx gives nobody an old playlist…" and "nginx takes a chain with two intermediates", in `cdn.test.ts`.
