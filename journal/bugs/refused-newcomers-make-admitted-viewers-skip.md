# Refused newcomers make admitted viewers skip

**Found by** a tester of crowded relays.

This is open.

**How it shows.** A relay's one core is full of 3 Mbit/s viewers. 6,000 more ask on QUIC within 5 s, and make about 40,000 dials, up to 4,600 a second.
Those who were watching skipped 564 to 3,199 groups in three runs of four, with no fault. The same crowd on TLS cost 47.

**Cause.** Nothing paces refusals. quic-go builds a whole connection before it shows a hello, so each takes 150 µs on an idle core, and more on a busy one.
A newcomer asks four times in its first two seconds.

**Test.** `TestAFullRelayPacesItsRefusals` in `internal/transport` shows the cause, and is expected to fail.

**What was tried.** Each had two to four runs of that drill, on four cores of a machine that was overloaded. All were void, since the load ran late, so none of this is proof.

| Attempt | Outcome |
|---|---|
| Open a newcomer's first packet with QUIC's public keys, and refuse it before quic-go sees it | 61 µs a refusal. They still took a third of the core, and viewers still skipped. |
| Mark a newcomer's packets by their size, and read only 300 a second while refusing | Refusals took an eighth of the core, and nobody froze. But thousands of newcomers never heard that the relay was full, and were told `unavailable`, which breaks P4. |
| Mark only those who have just been refused, and read 100 of them a second | First dials still took a fifth of the core, and viewers still skipped 10 and 225 groups. One newcomer had no signal for 13 s. |

Pacing in quic-go's own hook was not built: it shows no purpose, so it would refuse movers and sources too.

**Left to try.** The third attempt on an idle machine, with a library that gives its signal during an ignored dial. A first wait of 2 s for a refused newcomer.
