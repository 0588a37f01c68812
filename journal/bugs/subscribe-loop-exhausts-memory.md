# One viewer's loop of subscribing and leaving runs a relay out of memory

**Found by** a tester of access and operations.

**How it showed.** One session took a relay past 1 GiB in 5 s, with 188,000 requests.

**Cause.** A request waited for the session's rate limiter before it was counted. Its stream had ended, so the transport's limit on streams did not bound it either.

**Fix.** A request is counted first, so at most 256 wait. A million requests then left the relay under 45 MiB, on TLS and WebSocket.

**Test.** `TestRequestsThatWaitTheirTurnCountAgainstTheSessionsLimit`, in `internal/session/viewer`.

**Cost.** A session that has used up its first 1,024 requests gets `limit` while 256 are open or waiting, even if it has cancelled those.
