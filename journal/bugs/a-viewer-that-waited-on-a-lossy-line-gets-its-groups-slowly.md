# A viewer that has waited on a lossy line gets its first groups slowly

**Found by** CI, where `TestSequences/one-of-six-edges-heals` failed once: after a cut of 28 s, a QUIC viewer with 1% loss had a group 1.09 s after its end.

**How it showed.** With 100 such viewers in that scenario, 3 in 300 were late on one machine, and 7 in 300 on a busy one. The relay had vouched for the group in time, and took 1 to 4 s to send 80 kB.

**Cause.** While it waits, a viewer is sent only signs of life. Congestion control adds up the losses of rounds that are too small to judge, so four among some eighty tiny packets made a congested round.
That ended the start-up, at the only rate that the connection had ever shown: 4 to 20 kB/s. A spare connection could be crippled in the same way, before the move that it is kept for.

**Fix.** Losses and marks count only in a round in which at least a full packet's worth was in flight. No slower pace would have saved the others.

**Test.** `TestLostSignsOfLifeDoNotSlowTheFirstGroup` in `internal/transport/bbr`: 1.05 s against 0.63 s without the fix. The 300 viewers then had no breach.

**Cost.** One comparison for each run of packets sent.

**Wrong guess.** That the library had given up its place at the edge that healed. Its log of decisions showed that it was waiting there all along.
