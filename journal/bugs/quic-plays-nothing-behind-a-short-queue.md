# QUIC plays nothing behind a short queue, and is slow to recover from loss

**Found by** an independent test of the transports.

**How it showed.** On lines of 4 to 16 times the bitrate with a queue or a policer of 10 kB, no group came, while TLS played. After 4 s of 30% loss a viewer stayed dark for 5 s more. With 2% of ECN marks, viewers skipped.

**Cause.** Every heavy loss, and any one mark, was taken for a narrower path. The rate was cut in each round, the bursts that overflowed the queue were not, and the rate came back by a quarter in two rounds.

**Fix.** Heavy loss with no rise in the least round trip halves the bursts, and the rate is then not cut below what has got through since the loss began. A round that is too small to judge counts towards the next. Marks count as losses do. Four probes in a row that find more begin a new startup.

**Test.** internal/transport/bbr/loss_test.go sweeps rates, round trips, queues, policers, marks and loss that ends. Of its 180 short queues and policers, 101 took over 1.6 s for a group or lost over 15% before. None is that slow now.

**Cost.** A lossy line has shorter bursts, and so more wake-ups. Behind a policer with a large bucket up to a third of the packets are still lost (before: up to 48%). Marks on under one packet in twenty no longer slow the sender, as with the kernel's BBR.

**Tried, and left.** Shorter bursts alone left round trips of 5 ms at 35% loss, since no round had four losses. Believing only measured rates let parts that are sent ahead fall to 0.4 Mbit/s under 30% loss. Believing the pace instead, or the second lossy round, lost 40 to 52% at a policer. Fairness to TCP on a shared line was not measured.
