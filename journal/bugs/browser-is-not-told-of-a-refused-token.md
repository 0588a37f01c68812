# The browser library never says `unauthorized` if its token expires during a pause

**Found by** a tester of the libraries and connectors.

**How it showed.** A viewer was paused for 4 s, and its token expired meanwhile. It got `unavailable` and nothing more, so its page never learnt to fetch a new token. A missing, invalid or revoked token did the same.

**Cause.** The library knew of a refusal only from the reset of a subscription. A relay closes a new session with a code, which @moq/net hides.
On WebTransport Chromium never had the code either: webtransport-go stops reading the session's stream as it sends the code, and Chromium then reports a lost connection.

**Fix.** The library opens WebTransport itself, as it did WebSocket, and reads the code. A relay that refuses a WebTransport session sends the code itself, and waits up to 1 s for the client to close.
Reading `exp` from the token would have missed a revocation, and trusted the device's clock.

**Test.** `test/interop/tokens.test.ts`, on both transports.

**Cost.** Only an expired or revoked token, or one that allows nothing, ends a watch, since [other refusals may pass](refusal-that-would-pass-ends-a-watch.md). On WebTransport the relay must be upgraded too. A refused client that doesn't answer holds its connection 1 s longer.
