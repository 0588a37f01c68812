# Refused newcomers make admitted viewers skip

**Found by** a tester of crowded relays.

**How it showed.** A relay's one core was full of 3 Mbit/s viewers. 6,000 more asked on QUIC within 5 s, and made about 40,000 dials, up to 4,600 a second.
Those who were watching skipped 564 to 3,199 groups in three runs of four, with no fault. The same crowd on TLS cost 47.

**Cause.** quic-go builds a whole connection before it shows a hello, so each refusal took 150 µs on an idle core, and more on a busy one.

**Fix.** A newcomer's first packet has a size of its own. A full relay answers it as it is read, with a Version Negotiation packet that the library takes for a refusal (`transport/earlyrefusal.go`).
That needs no keys and no state, and every newcomer hears it. An older relay ignores the size, and an older library is refused as before.
The drill then held in four runs of four with nobody frozen. The build before skipped 758 groups in one run of two. A crowd on TLS held in one run, and so did 3,000 stock viewers, who each cost a handshake; 30 froze then.

| Tried before | Outcome |
|---|---|
| Open a newcomer's first packet with QUIC's public keys, and refuse it before quic-go sees it | 61 µs a refusal. They still took a third of the core, and viewers still skipped. |
| Read only 300 newcomers' packets a second while refusing | Thousands never heard that the relay was full, which breaks P4. |
| Do that only to those who have just been refused | First dials still took a fifth of the core, and viewers still skipped. |

**Test.** `TestAFullRelayRefusesNewcomersOnQUICWithoutBuildingConnections` in `internal/transport`. It replaces a marked test that asked for under 1,000 such connections a second, and allows none.

**Left open.** Browsers, stock clients and the first release's library still cost a connection each, at any rate. The older test is kept for them, and is expected to fail: `TestAFullRelayPacesItsRefusalsOfOtherClients`.
A limit would have to act before the connection is built, and there a browser that is new, one that is moving and a stock source all look alike. Under a crowd of twice the limit, half of the movers' first packets would be dropped too,
and each would lose much of the half second that it has. So a limit only moves the harm, from those who are watching here to those who were watching next door.

**Cost.** Another client whose first QUIC packet has exactly 1,277 bytes would be refused by a full relay, even a source.
