# HLS players and viewers that hold much run a relay out of memory

**Found by** a second review of the transports and HLS.

**How it showed.** With any viewer's token, or a `public` prefix, 53 HTTP/2 connections asked for a segment 250 times each and took none of it. That took a relay past 1 GiB.
So did 91 that waited for a segment to come, and WebTransport sessions that began requests and did not finish them.

**Cause.** Only the index was put to admission, and only subscriptions took seats. Answers, waits and streams were bounded for one connection at most.

**Fix.** They count in [the ledger](clients-without-a-token-run-a-relay-out-of-memory.md), in classes of their own for viewers and for sources. A connection leaves the
strangers when a request or its session is allowed. What admission has already counted is left out, so a viewer who is watching is not closed for a flood.
An HTTP connection starts afresh with each answer that it takes, and [the first to be answered are spared](a-flood-closes-a-caches-connection.md).

**Tests.** The `viewers` and `sources` cases of `TestFloodsNeitherFillARelayNorKeepOthersOut`; all but one need `-floods 6s`. `TestFloodOfRequestsFromACacheIsServed` makes 500
waiting requests over HTTP/2.

**Cost.** 1 GiB has room for about 2,400 HLS requests in progress, or as many QUIC viewers who have no seat yet. Past that the oldest are closed.
A client has 5 s to take the last few kilobytes of an answer on HTTP/2.
