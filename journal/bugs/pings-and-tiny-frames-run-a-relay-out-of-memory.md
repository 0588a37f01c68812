# Pings and tiny frames run a relay out of memory

**Found by** a tester who read the fix for [clients without a token](clients-without-a-token-run-a-relay-out-of-memory.md).

**How it showed.** At a relay with 1 GiB:

| Flood | Before | After |
|---|---|---|
| HTTP/2 with no token: 11,000 pings, a cancelled request, and nothing read | Killed after 18 s | 293 MiB |
| TLS with a viewer's token: 10,000 pings, and nothing read | Killed after 12 s | 541 MiB |
| QUIC with no token: a window's worth of one-byte frames | 859 MiB for 234 connections, and none gave way | 70 MiB |
| The same with frames of 128 bytes | 722 MiB | 262 MiB |

**Cause.** The ledger counted what a client sent, and not the replies that waited for it. On QUIC it took the window for a bound,
but quic-go keeps each unread frame apart, and one of 128 bytes keeps a whole packet's buffer.

**Fix.** A socket counts what is queued behind a blocked write. HTTP/2 counts a reply for each frame until as many bytes have left. On QUIC the relay
sees each packet, and every few kilobytes counts the frames that wait in the connection's streams, its handshake and its datagrams (`quicmux/pieces.go`).

[Our own QUIC server](../quic-server.md) later made that count needless: it keeps no piece for a frame.

**Tests.** `TestFloodOfOneByteFramesHoldsLittle` in test/e2e, `TestHTTP2PingsCountUntilTheyAreAnswered` in `internal/transport` and
`TestRepliesThatAreNotTakenAreCounted` in `transport/socket`. The table is from `TestFloodsNeitherFillARelayNorKeepOthersOut`, with `-floods`.

**Cost.** One more indirect call for each QUIC packet, and more private fields of quic-go. A source's tiny unread frames count for more than they hold.

**Not covered**, by the code; not tried. A QUIC connection whose hello waits for its turn can have 256 packets queued, which nothing counts. Nor does anything count the kernel's buffers.
