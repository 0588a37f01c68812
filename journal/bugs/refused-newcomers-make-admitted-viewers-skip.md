# Refused newcomers make admitted viewers skip

**Found by** a tester of crowded relays.

**Partly open.**

**How it showed.** A relay's one core was full of 3 Mbit/s viewers. 6,000 more asked on QUIC within 5 s, and made about 40,000 dials, up to 4,600 a second.
Those who were watching skipped 564 to 3,199 groups in three runs of four, with no fault. The same crowd on TLS cost 47.

**Cause.** quic-go builds a whole connection before it shows a hello, so each refusal took 150 µs on an idle core, and more on a busy one.
Browsers and stock clients state no purpose, so each also had a handshake, which was hurried as a mover's is.

**Fix.** The socket's reader opens a client's first packet with QUIC's public keys, and finds the purpose in it. If the hello would be refused at once, it answers `CONNECTION_REFUSED`, and drops the hello's other packets (`transport/earlyrefusal.go`).
That refuses nobody who would have got in, and every client understands it.

| The crowd, on QUIC, on a busy machine | Before | After |
|---|---|---|
| 6,000 of the Go library | Held with the packet size below | Held twice, and nobody froze |
| 6,000 of the first release's library | 1,619 groups skipped and 1,087 froze; in a second run, 11 froze | Held twice, and nobody froze |
| 2,000 stock viewers | 7 to 307 skipped, and 296 to 916 froze, in three runs | **0 and 64 skipped, 230 and 568 froze**, in two |

| Tried before | Outcome |
|---|---|
| A first packet of a size of its own, answered by Version Negotiation | It held, but only for libraries that knew the size. |
| An earlier way of opening the first packet | 61 µs a refusal, and viewers still skipped. Deriving the keys and opening now take about 20. |
| Read only 300 newcomers' packets a second while refusing | Thousands never heard that the relay was full, which breaks P4. |
| Do that only to those who have just been refused | First dials still took a fifth of the core, and viewers still skipped. |
| While most sessions are refused, let handshakes with no purpose give way to sends as a newcomer's do | With 2,000 stock viewers, 60 to 350 groups were still skipped, and **P4 was breached** in three runs of three, against none of four without it. Browsers that move and stock sources wait in that queue too. |

**Tests.** `TestAFullRelayRefusesNewcomersOnQUICWithoutBuildingConnections`, `TestEveryPurposeIsReadFromTheFirstPacket` and `TestEveryStockViewerOfARefusedCrowdGetsAHandshake`, in `internal/transport`.

**Left open: tried and failed.** A crowd of browsers or stock clients still harms those who are watching. With 6,000 stock viewers, who dial twice a second each, the core was saturated and thousands of groups were skipped,
with the fix or without; the load ran late in most of those runs. A ration on first packets would bound that, but a browser that is new, one that is moving and a stock source send the same hello, so it would drop movers' too.

Nor can all of them have their signal. `overloaded` takes a handshake, and 6,000 of those count for 14 s of a core, of which a full one has 4 s to spare in P4's ten.
`TestAFullRelayPacesItsRefusalsOfOtherClients` is expected to fail.

**Since.** A refused stock viewer now waits 3 s for its next refusal. A ration on its handshakes was tried again, and failed again: see [one-measure.md](../one-measure.md#refused-stock-viewers).

With the relay's own QUIC server, 2,000 stock viewers beside 1,300 others froze 59, 20 and 3 in three runs on a busy machine. The first two were void, and the first breached P2.
