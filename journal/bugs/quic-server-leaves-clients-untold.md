# The QUIC server does not say why a client has to wait or start again

**Found by** [a model's reading of the QUIC server](../quic-gate.md) against its RFCs.

**How it showed.** A client with an expired Retry token was sent a second Retry, which it must ignore. A request that crossed the close of an idle HTTP/3 connection could not be known to be safe to repeat. A client was not told when its limits held the server up.

**Cause.** An expired token was taken for another server's. GOAWAY and the BLOCKED frames had not been written.

**Fix.** A genuine token that has expired draws INVALID_TOKEN. An idle HTTP/3 connection sends GOAWAY, rejects later requests, and closes 1 s afterwards. Each limit that is reached draws one BLOCKED frame, and another if that is lost.

**Tests.** `TestAnExpiredTokenDoesNotDrawASecondRetry`, `TestAClientIsToldThatItsTokenHasExpired`, `TestAnIdleConnectionSaysWhichRequestsItTookBeforeItCloses` and `TestAClientIsToldOfALimitThatHoldsTheServerUp`, under `transport/quic`.

**Cost.** An idle HTTP/3 connection lasts 11 s, where it lasted 10.
