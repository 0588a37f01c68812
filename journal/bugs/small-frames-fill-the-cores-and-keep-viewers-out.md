# Small frames fill the cores and keep viewers out

**Found by** a tester who read the fix for [clients without a token](clients-without-a-token-run-a-relay-out-of-memory.md).

**How it showed.** With memory bounded, new connections took the places of the closed so fast that they kept three of four cores busy. The relay then refused viewers
with good tokens as full, for the whole minute. HTTP/2 pings with no token did that, and so did HLS requests for a public channel.

**Cause.** Nothing bounded the work done for a connection, and admission counts all use of the cores.

**Fix.** Strangers' bytes are [paced](../../docs/configuration.md#what-connections-hold), on every transport (`ledger/pace.go`). Each has a small allowance of its own, so a flood
holds up no handshake, first request or health check. While a class is being swept, its larger HTTP/2 connections also share a rate of requests.

That first left out clients that may watch, so with any viewer's token or a `public` prefix, eight connections that sent pings still kept newcomers out. An honest viewer's acknowledgements grow
with what it is sent, so a fixed allowance would slow it. Such a connection is now paced too, and earns more with each write of media or notices and each allowed HTTP request. A pong earns less than its ping took.

**Tests.** `TestStrangersAndViewersAreReadAtAPace` in `transport/socket`, and `pace_test.go` in `transport/ledger`. With real relays, the cases of pings and of HLS in
`TestFloodsNeitherFillARelayNorKeepOthersOut`, and `TestFloodOfViewersPingsKeepsNoViewerOut`, with `-floods 6s`.

**Cost.** During a flood, a client that sends over 8 KiB before its token waits, and a new connection of a cache with many requests in progress is slowed. So is a viewer that makes hundreds of requests at once, past its first 32 KiB.

**Limits.** Each connection has 1 KiB a second of its own, and one with seats can spend what they earn on pings. Requests for HLS that are answered look like a cache's, and are load like any other.
A token that may publish is not paced.
