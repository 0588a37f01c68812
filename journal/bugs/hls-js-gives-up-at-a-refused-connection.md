# hls.js with no steering gives up when its relay restarts

**Found by** [the tests in browsers](../browser-tests.md).

This is open, and no relay can mend it.

**How it shows.** hls.js 1.7.5 plays from one relay, which is killed and started again. Once a playlist's connection has been refused, the player never asks for it again.

**Cause.** It retries no request with status 0, which is what a browser reports for a refused connection, unless the browser is offline.

**Why no relay can mend it.** No relay runs when the connection is refused, and none is asked afterwards. Beforehand a relay can only name others, which steering does wherever it has a public address.

**Test.** "hls.js with no steering plays on when its relay restarts", in `test/interop/hls-given-up.test.ts`, is expected to fail.
