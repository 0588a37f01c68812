# hls.js with no steering gives up when its relay restarts

**Found by** [the tests in browsers](../browser-tests.md).

This is fixed in the preset. With its defaults it is open, and no relay can mend it.

**How it shows.** hls.js 1.7.5 plays from one relay, which is killed and started again. Once a playlist's connection has been refused, the player never asks for it again.

**Cause.** It retries no request with status 0, which is what a browser reports for a refused connection, unless the browser is offline.

**Why no relay can mend it.** No relay runs when the connection is refused, and none is asked afterwards. Beforehand a relay can only name others, which steering does wherever it has a public address.

**Fix.** The preset allows 16 retries, and its `shouldRetry` declines all but the first two. hls.js then looks for another pathway, and retries only if it has none. A 4xx still ends it after two, since the page must hear of that.

**Tests.** In `test/interop/hls-given-up.test.ts`, "hls.js with the preset goes on asking while its only relay restarts". "hls.js with no steering plays on when its relay restarts" has the defaults, and is expected to fail.
