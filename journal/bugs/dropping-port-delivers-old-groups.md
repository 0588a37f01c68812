# A port that drops packets delivers old groups on TCP (fixed; a few ms are left)

**Found by** [the region on real machines](../region-breaches.md). Run J had some 16,000 groups over the budget.
Going by each recorder's first case, four fifths were on library viewers' wires, where the library dropped them. The rest reached stock viewers on TLS, and one a stock viewer on QUIC.

**Cause.** The relay aborted a connection only after two of TCP's timeouts in a row. A packet that the machine's own queue drops is not sent, and draws no timeout. A connection that gets one packet through starts its count again.
Also, only the oldest and the newest end on a connection were watched, and a held end was watched before it was written.

**Fix.** Every end must have left the kernel by its time, and be acknowledged a round trip later, or the connection is aborted. A viewer whose window is closed is left alone.
A library checks ages itself, so it gets 150 ms more, and never less than the default budget. With 300 ms, four groups in ten runs were too old on the wire.
On QUIC, an end now allows for any queue that the frames met, and not only for its own connection's.

`bench/dropping-port` has 1,000 viewers, half of them stock, behind a queue that carries a sixth of their traffic for 5 s at a time. The builds ran alternately on a busy machine.

| | Groups over the budget | Groups delivered, of 23,900 |
|---|---|---|
| Before | 261, 437, 427 | 18,362, 18,825, 18,639 |
| TCP's rule | 0, 1, 1 | 17,859, 17,651, 18,057 |
| And QUIC's, run later | 0, 1, 1 | 17,979, 18,309, 17,651 |

**Cost.** An aborted viewer must dial again through the same port, so 2% fewer fresh groups came. In two of thirteen runs a viewer was out for 25 and 36 s.

**On QUIC.** The remaining groups went to stock viewers on QUIC, up to 27 ms over the budget: two in nine runs with QUIC's rule, and four in four without. That queue holds 85 ms, and the relay allows 50 ms for a packet that has left it.
They were probably sent again after a loss, at the last moment. Stopping that earlier by the queue that had been measured changed nothing: five in six runs. A connection that loses everything measures nothing.
It now stops 100 ms earlier, and twelve runs had none, against three in three before. So a stock viewer loses a group that a repair would have brought in those 100 ms.

**Left.** On TCP, an end that is lost at its last moment can be a round trip late. On QUIC, a queue can form between the frames and their end; `TestAQueueThatFormsBehindTheFramesMakesNoFinLate` is marked as expected to fail.

**Not chosen.** Aborting whenever TCP is repairing a loss at the deadline: at 3 Mbit/s, 80 ms and 1% loss it is a fifth of the time, and most of those groups are on time. `TCP_USER_TIMEOUT` is one time for all bytes, and also ends a paused viewer's connection.

**Tests.** `TestAConnectionIsAbortedIfExpiredBytesAreHeldUp` and `TestEachEndExpiresAtItsOwnTime`, in `internal/transport/qmux`; `TestAFinIsNotSentIntoAQueueThatWouldMakeItLate` and `TestALostFinIsNotSentAgainIntoAQueueThatWouldMakeItLate`, in `internal/transport/quic/server`.

## Viewers who were slow to return

The first guess was that they had lost their seats. Only after three cures for that had failed were the refusals logged: all were of movers' handshakes, at a relay that had room.
Their ration followed the rate that the outage had left, and was as low as 42 a second. Without `egress` it is now four times as large, as movers' seats already were. The handshakes' bits still take their place in the pace.

| | Runs | Refusals | Longest gap, s | Groups delivered |
|---|---|---|---|---|
| Before | 10 | 199 to 1,196 | 10.9 to 14.1 | 17,325 to 18,268 |
| An aborted stock viewer's address counts as a mover's | 3 | 399 to 834 | 11.6 to 13.8 | 17,771 to 17,950 |
| Its seat is kept for 15 s | 3 | 328 to 1,423 | 11.7 to 26.2 | 17,154 to 17,971 |
| The load before the outage always fits | 4 | 193 to 1,053 | 10.7 to 24.0 | 17,306 to 18,259 |
| **Four times the handshakes** | 8 | 0, and once 5 | 8.8 to 9.7 | 18,698 to 18,804 |

A real port of 40 Mbit/s gained too, in virtual time. When 400 movers without spares came to 700 viewers, 64 to 77 of them had skipped in three seeds. Now none does, and the others' worst lateness is up to 90 ms more.
`TestARateThatWasFoundHoldsNoMoversHandshakesBack` holds that. With `egress` the ration is as it was, and was not drilled with an outage.

## A starved relay and a slow reader

Seed 1 of `faults/mixed.yaml` in virtual time gave a stock viewer a group 7.07 s old, and others no signal for 10.3 s. They had begun to read slowly just as their relay was starved,
and [a starved relay did not confirm a late group](../slow-viewers.md#on-a-starved-relay) if the line had been quick. It now takes that risk only for libraries.
It also sent them further groups while the last was unread, and the signal waited behind those. It no longer does.
By that entry's figures, stock viewers of a relay that runs 3% of the time may get a tenth fewer groups; that was not measured again. At a fifth of the time, `faults/starved-failover.yaml` skipped none in three real runs and eight seeds.

**Tests.** `TestAStarvedRelayKeepsItsPromisesToSlowReaders`, in `internal/check/world`. `TestAStarvedRelayStillConfirmsAStockViewersGroups`, in `internal/session/send`, replaces one that asserted the risk.

## Why a queue behind the frames can't be foreseen

Take two lines that are alike until a FIN has left the relay. One then queues it for longer than the budget has left, and the other does not. The relay has seen the same on both, and a reset would wait behind the FIN.
Sending it breaks P3 on the first, and holding it back skips a group with no fault on the second. A wider margin only makes the queue that shows this longer.
