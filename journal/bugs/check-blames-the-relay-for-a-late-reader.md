# The outside check blames the relay for a late reader on QUIC

**How it showed.** On overloaded cores, four runs of `TestPromises` failed P1: a stock viewer on WebTransport had groups of sound finish out of order, by 160 to 770 ms.

**Found by** a tester of the core.

**Cause.** The check, and not the relay. It took the order in which its readers ended for the order of the wire, unless its own timer was late as well. One reader can wait for a core while the timer and the other readers run.
With the packets traced on overloaded cores, readers were up to 5.6 s late, and no group had finished out of order on the wire.

**Fix.** The check's dialer traces QUIC packets, and ranks each stream by the one that made it whole. So the order is judged exactly, as on QMux: swaps of under 100 ms, and those near a late timer, now fail too.

**Tests.** `TestFinishRanksFollowTheWireAndNotTheReaders`, `TestAStreamIsRankedByThePacketThatFillsItsLastGap` and `TestAStockViewersOrderIsThatOfTheWire`.

**Cost.** None to a relay or a library, which don't trace. Drills don't either, and keep their allowance.
