# A name counts as one relay, and each dial looks it up

**Found by** a tester of the client libraries, and again by a recorded check of operations.

**How it showed.**

| Fault | Result |
|---|---|
| The first of a name's two relays is dead | At first, a viewer on QUIC or WebTransport got `unavailable`. Racing the addresses mended only that. |
| It loses power | A viewer on TLS got nothing for the remaining 30 s. A lone source's viewers skipped three or four groups. |
| It pauses | 14 to 17 s between groups on TLS, and 5.4 s on WebTransport. |
| A relay crashes while the first of two name servers is down | 6.3 to 7.3 s between groups, with two skipped. |
| A relay restarts then | It never linked, and said that it was ready. |

**Cause.** The policies chose among URLs, and left the name to each dial. So a doubted relay's URL could not be dialled again for 3 s, and `net.Dialer` then began at the same address. Each dial waited for the name server, and a link's gave up after 3 s, before the resolver had turned to its second server.

**Fix.** One book in each process looks names up ahead, and keeps the last answer. The policies are given a relay for each address. A relay that can't find a peer's address does not count as alone. [The design](../names.md) has the options.

**Tests.** `client/names_test.go` runs whole relays in virtual time, on all four transports. `internal/transport/names` tests the pace of look-ups.
