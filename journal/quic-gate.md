# An outside check of the QUIC server

[Our own server](quic-server.md) was to replace quic-go only if the existing tests passed, it worked with four other stacks on a bad line, it was fuzzed, and somebody who wrote none of it had read it against the security considerations of RFC 9000, 9001 and 9114. This is that check. It was one reading by one reviewer, a model, and is no professional audit. Speed is not judged here.

## What it found

All are fixed.

| Fault | Shown by |
|---|---|
| A client that acknowledged nothing could leave any number of dead streams in the send queue, uncounted: 5,001 in the test | `TestStreamsThatAreOverDoNotPileUpBehindAFullWindow` |
| A cancelled HTTP/3 request gave its stream back and kept its handler ("rapid reset") | `TestAnHTTP3RequestThatIsCancelledEndsItsHandler` |
| After the first fix of that, such requests still piled up behind the strangers' pace | `TestCancelledHTTP3RequestsDoNotWaitForTheirTurn` |
| A closed connection kept its streams and groups for up to 3 s, uncounted | `TestAConnectionThatWasClosedLetsGoOfItsStreams` |
| Junk with a connection's ID used up that connection's pace. So it did with quic-go | `TestJunkWithAConnectionsIDTakesNoneOfItsPace` |
| Drained buffers were counted, so an honest source of 1,024 channels gave way before the hogs: in 4 runs of 6, against 0 of 8 with quic-go | `TestFloodsSpareTheLargestSourceAndViewers`, `TestBytesThatWereReadAreNotCounted` |
| The reader of a stream that was reset as its WebTransport session closed was never woken, and kept the connection in memory for ever | `FuzzStreams` |
| Firefox drops a stream's unread bytes on STOP_SENDING, so it seldom got a track's info and stayed black. So it did with quic-go | Firefox 157, `TestAnAnsweredTrackRequestIsNotStopped` |

No way was found to panic the server, to wedge a loop, to change a stream's bytes, or to pass a cut stream for whole.

## The considerations

Paths are under `internal/transport/quic`.

| Section | Where it is met |
|---|---|
| 9000 21.1.1, 21.2: the handshake | `server/door.go` limits each step's rate, and sends a Retry under load. `state/handshake.go` allows 10 s, 16 KB of TLS a level, and 12 early packets |
| 21.1.1.1, 9001 9.3: amplification | `path.allowance`. Initials under 1,200 bytes are dropped. The tests' client checks the threefold limit on every datagram |
| 21.1.2: protected packets | `state/receive.go` drops duplicates, after decrypting them |
| 21.1.3: migration | `state/path.go` moves only to a proven path, on the newest packet, and then challenges the old one. It keeps three paths |
| 21.3: tokens | `server/tokens.go`: signed, for one address, port and ID, for 10 s. No NEW_TOKEN is sent |
| 21.4: optimistic ACKs | `state/recovery.go` skips numbers at random, and closes on an ACK of the latest skipped, or of the future |
| 21.5: request forgery | A new address gets only challenges and responses. There is no preferred address |
| 21.6: slowloris | The ledger; 10 s for a request's fields and for an idle HTTP/3 connection; `maxRepairs` |
| 21.7: fragmentation | `state/buffers.go`: one counted buffer a stream, and a limit on gaps. All but sources have a window of 64 KB |
| 21.8: stream commitment | 576 and 32 streams. Implied ones are counted in the ledger |
| 21.9: useless frames | The ledger's pace, in `server/conn.go`. `maxRetiring`, `maxAckSpans`, `maxRecords`, and one pending PATH_RESPONSE a path |
| 21.10: ECN | `state/ecn.go` checks the counts. A duplicate's mark is not counted |
| 21.11: the reset oracle | Every socket looks in every loop's table. The key is of the relay's name, private key and address. A reset is shorter than its cause |
| 21.12: downgrade | There is one version, and Version Negotiation is never answered |
| 21.13: routing | The server picks a connection's loop |
| 21.14, 9114 10.7: traffic analysis | Not addressed: a channel's sizes show |
| 9001 9.1, 9.6, 9.7: tickets, labels, randomness | `crypto/tls`; `packet/keys.go`; IDs from `crypto/rand`, challenges from the runtime's ChaCha8 |
| 9001 9.2, 9114 10.9: replay | No ticket allows 0-RTT |
| 9001 9.4, 9.5: header protection | `packet/keys.go`. The next keys are made beforehand. Timing was not measured |
| 9001 6: key updates, AEAD limits | `state/keyupdate.go`: an update every 2^20 packets, and at most 2^36 forgeries |
| 9114 10.1, 10.2: authority, other protocols | TLS and ALPN |
| 10.3: fields | `decodeFields` and `newRequest` |
| 10.4, 10.6: push, compression | There is no push, and no dynamic table |
| 10.5: load | 16 KB of fields and of settings, taken as they come. A reset cancels the handler. Plain CONNECT is refused |
| 10.8: frames' lengths | `h3/frame.go` and `readControlFrame` |
| 10.10, 10.11: migration, privacy | Access goes by token, not by address. The settings are the same for all |

## Other stacks

Real relays, with each client behind a proxy of its own. In each direction that delays by 10 ms, loses 2%, repeats 1% and reorders 3%. Every 4 s it gives the client a new port, and often a new address. Each byte of each group (1.4 Mbit/s) was compared with what it should be, and each HLS segment with a copy fetched on TCP. [quic-gate.patch](quic-gate.patch) has the programs.

| Stack | Raw QUIC | WebTransport | HLS on HTTP/3 | Also |
|---|---|---|---|---|
| quic-go | viewer, source | viewer, source | not on the bad line | IPv6 |
| aioquic 1.12.2 | viewer, source | viewer, source | yes | the three ciphers; new keys and a new ID every 3 s |
| Chromium 156 | | viewer, source | yes | |
| Firefox 157 | | viewer, source | yes | |

With Firefox's fault fixed, no byte was wrong, no group was missing, and nobody had to reconnect, in three runs of 40-45 s. One was of the plain build. One had the race detector and a threshold of 0 for Retry. In one the server updated its keys every 1,000 packets. moq-cli 0.14.10 passes its five tests, on a clean line.

moq's player 0.22 played through a killed source with no picture missing: in Firefox 157 over WebTransport, and in 153 ESR over WebSocket, to which it fell back. The step at the change of source was 61 ms, not 40; the two encoders were not in step. In both the player gave up its request for the sound, on a machine with no sound device, so sound is untested.

## Fuzzing

The eight fuzzers ran for one to four minutes each, with no failure. With what they gathered they cover 94% of `packet`'s statements, 95% of `state`'s, 44% of `server`'s and 35% of `h3`'s. They missed all of HTTP/3's handling of streams, so `FuzzStreams` was added. Its seeds bring `h3` to 81%, and found the lost reader at once.

`FuzzConn` makes only about 240 runs a second. It never repeats or damages a packet, and nor does it wear out keys: tests cover those.

## The existing tests

- `peek_test.go` and `initial_test.go` went with their code. Four files moved to the new server with only their set-up changed, and two others lost their reach into quic-go.
- `TestFloodOfOneByteFramesIsCounted` required that such a client be evicted. Its frames now hold too little for that, so the test bounds what is allocated. At first it would have passed if the connection had closed. It now requires an acknowledgement of all 65,536 frames on a connection that is still open, and `TestFramesOfOneByteAreCountedForAllThatTheyHold` compares the count with the heap.
- `TestFloodsSpareTheLargestSourceAndViewers` runs only with `-floods`, and had been failing on every transport because its source declared no clock. It now gives a period.
- `TestFloodAtARelayThatIsOutOfFilesIsReportedAndHoldsUpNoSource`, which uses only TLS, failed once on a busy machine: the headroom stayed at 0.54. The cause was not found.

## A second reading

Another model read what came later: runs of packets, copies of tails, the doorbell, the door's reserve, sparse acknowledgements, the longer max_ack_delay, the rarer probes, shared timers, and passes. The other stacks were not tried again.

| Fault | Shown by | Now |
|---|---|---|
| Each lost packet of a run moved every later record (RFC 9000, 21.9). After 16 MB in runs and 16,000 frames of one byte, one acknowledgement held the loop for 100-130 ms | `TestLosingLongRunsAddsNoRecordForEachPacket` | 0.5-0.8 ms |
| Outside Linux, all IPv4 clients of a socket of both families counted as one address at the door | `TestAddressesOfIPv4WithinIPv6AreToldApart` | Fixed |
| A relay that was removed [can still make passes](bugs/removed-relay-can-still-make-passes.md) | `TestARelayThatWasRemovedCanMakeNoPass` | The pass was taken out |

No wrong or lost byte, reused nonce, amplification, lost wake-up or panic was found. The tests' client now requires each packet's number to be greater than the last. `FuzzGroupsOnALongLossyLine` gives each stream its own bytes, on a line that loses up to 19% and narrows: about 2,000 runs passed. `TestNoRingIsLostWhileDeadlinesComeAndGo` tries the doorbell. The sparse acknowledgements, max_ack_delay and shared timers were only read.

Fixed later: [paths](bugs/quic-moves-to-a-path-that-cannot-carry-it.md), [clients' resets](bugs/quic-clients-reset-is-ignored.md), [the shared probes](bugs/one-quic-client-spends-every-probe.md), and [INVALID_TOKEN, GOAWAY and BLOCKED](bugs/quic-server-leaves-clients-untold.md).

## What stays open

- Past about 5,000 first packets a second for each loop, from forged addresses, honest newcomers are dropped with the junk. A few real addresses can no longer do that: `server/fair.go` keeps a reserve for those that ask seldom. A first packet from a forged address and an honest one can be the same bytes, and only answering tells them apart. So a higher limit moves the figure, at the cost of those who are watching, and no rule removes it.
- Forged packets with a live ID each cost a decryption, at no limited rate. One takes a loop 0.4-0.5 µs at 38 bytes and 0.7-0.8 µs at 1,408, against 0.2 µs for junk with an unknown ID (three runs of 300,000, without the socket's read). Until it is decrypted, it looks the same as the packet of a client that a NAT has moved. Any limit would drop both, and so let whoever has seen one packet cut that client off. None was built.
- Two running relays with the same name, key and listening address would give out each other's reset tokens. A twin has the same files and gets the same packet as a relay that was restarted on another machine behind the same address, which must answer. Keying by host name or local address would take the reset from every replaced container, so that was not built.
- `packet/initial.go` has an HMAC of its own, for the Initial keys, which are public.
- [Firefox shows no code](bugs/firefox-shows-no-code-for-a-reset.md) for a refusal. Safari was not tried.
