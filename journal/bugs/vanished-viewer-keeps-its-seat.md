# A viewer that has vanished keeps its seat, and locks itself out

**Found by** an independent test of the transports.

**How it showed.** A viewer with one seat was killed on QUIC, or changed its address on TLS. It got `limit` for 32 to 66 s. A relay whose QUIC viewers were all killed stayed full for 30 s.

**Cause.** Only the session's end freed a token's seat. The relay took its own seat back after 10 s, but the subscription took it again at once.

**Fix.** When a token's seats are all taken, up to 16 of their holders are pinged, and those that are silent for 1.5 s lose them. A subscription that lost its seat for taking nothing must answer a ping before it may have another.

**Test.** `TestAViewerThatHasVanishedGivesUpItsTokensSeat` (internal/session/viewer) and `TestViewersThatHaveVanishedDoNotTakeTheirSeatsAgain` (internal/session/admit). The viewer is back in 2 s, and the relay has room after 11 s.

**Cost.** `limit` comes a round trip later. A holder whose line is out for 1.5 s just when somebody else asks with its token loses its seat.

**Tried, and left.** Ending the old subscription was not enough on TLS: one that is stuck in a write ends only with its session. The relay's own seat is not freed sooner, because a viewer whose line stalls for 6 s must keep it.
