# Clients without a token run a relay out of memory

**Found by** a tester of access and operations.

**How it showed.** A relay with 1 GiB passed it in 2 to 8 s, in each of these ways, with nothing public:

- One TLS or QUIC connection sent no setup, and opened and ended streams in a loop.
- 47 such connections put 2,000 bytes on each of 4,096 streams. On QUIC one byte on the last stream opened all before it.
- 85 HTTP/2 connections left no window for their refusals. Requests whose headers are too large do the same, and never reach a handler.
- Ten HTTP/3 connections left their headers unfinished.

**Cause.** A stranger had a source's limits. An ended stream gave its credit back while its goroutine still waited. Nothing bounded the sum over connections.

**Fix.** `transport/ledger` has an account for each connection, and a share of the memory for each class; see
[the limits](../../docs/configuration.md#what-connections-hold). A stream, a handler and an HTTP/2 request are counted before they are made. On QUIC that takes two
private hooks of quic-go, and a connection starts with 64 KiB and 32 unidirectional streams, which are raised when it is asked for its channels.
A session may have 600 handlers before its setup.

A class that is over its share is swept down to seven eighths. Accounts are ranked by what they held at the earlier sweeps. So equals go oldest first,
a hog goes sooner, and a viewer that sends 256 requests at once outlives them all. Handshakes that wait for the relay are bounded by number and not
swept, or a crowd would lose the members who were about to be served.

**Tests.** `TestFloodsNeitherFillARelayNorKeepOthersOut` in test/e2e runs four kinds by default, and each kills the released relay. The policy has its tests in
`transport/ledger`. `TestStreamsThatEndBeforeTheSetupStillCount` and `TestTheMostRequestsMayComeBeforeTheSetup` are in `internal/session`. On four idle cores:

```
go test ./test/e2e -v -run TestFlood -floods 6s
```

That runs every kind, with one connection and then with 200 to 4,000. A viewer skipped nothing, and a new viewer, a source, a peer and `/readyz` got in.

| Flood of one kind | Peak, with `GOMEMLIMIT=900MiB` |
|---|---|
| One connection | 28 to 67 MiB |
| Strangers | 51 to 421 MiB |
| Viewers or sources | 236 to 605 MiB |

It also checks ordinary use on each transport. A source of 1,024 channels and four viewers of 256 tracks lost no session while all three classes were flooded, which took 831 MiB.
2,000 viewers who came at once were in within 2 s, and none gave way.

**Cost.** A lock for each stream and each stored record. A relay with under 3.1 GiB takes fewer QUIC handshakes at once. An HTTP/2 connection
must make its first request within 10 s. A WebTransport request may have 16 KiB of headers, where it had 32.

**What failed.** Tighter limits for one connection left the sum open. Two of them also broke ordinary use: 16 streams on HTTP/2 are too few for a cache, and
320 on QUIC are too few for 256 subscriptions with their track requests. One count of HTTP requests let strangers keep players and `/readyz` out.

**What it missed.** [Pings and tiny frames](pings-and-tiny-frames-run-a-relay-out-of-memory.md), [half hellos](half-hellos-keep-everybody-off-quic.md),
[the last files](viewers-take-the-files-that-are-kept-for-sources.md) and [the cores](small-frames-fill-the-cores-and-keep-viewers-out.md).
