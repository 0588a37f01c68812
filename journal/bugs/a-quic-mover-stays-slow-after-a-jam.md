# A mover on QUIC stays slow after a jam

**Found by** `TestAPauseInASiteOfThreeFillsTheOtherPorts`, in virtual time.

**How it showed.** A viewer with 80 ms of round trip and 1% loss moved to its successor, got one group, and then none for 7 s.

**Cause.** The movers' first groups overflowed the port. That ended the connection's startup at 100 kB/s, before it had ever had data for a whole round. Rounds of a dozen packets then hid most probes' gains behind random losses.

**Fix.** A startup that never had data for a whole round is tried once more, after four calm rounds.

**Test.** `TestASpareWhoseFirstGroupMeetsAJamStartsUpAgain`, in `internal/transport/bbr`.

**Cost.** Such a connection can overflow a short queue one more time.
