# How many viewers a core can admit

All figures are from AMD EPYC virtual machines, over loopback, with viewers of 3 Mbit/s. Admitted counts include the movers.
Runs of `bench/capacity` shared 32 cores three or four at a time, and builds took turns.

## No capacity was lost since c47ae07b

| Admitted a core, before this entry's changes | c47ae07b | Then |
|---|---|---|
| TLS, 200 channels | 918 (714 groups skipped), 966, 925 | 935, 993, 970 |
| TLS, one channel | 1,529, 1,836, 1,733 | 1,583, 1,836, 1,632 |
| QUIC, 200 channels | 463, 511, 503 | 513, 563, 556 |
| QUIC, one channel | 844, 875, 838 | 945, 1,008, 955 |

The promises held in all 24 runs, and nobody froze. The hit p99 at a crash, on TLS with 200 channels, is worse: 900-1,275 ms, against 400 and 600 in c47ae07b's two clean runs.

## Why QUIC breached P2 at 60%

The server's counters showed that **it lost a fifth to a half of a second copy's packets, on loopback.** No socket dropped any.
quic-go holds 256 packets for a connection, and drops the rest. A batch is 90, so the sender never leaves its startup, and its window covers a second copy's 520.
It then took the losses for a short queue, and cut its bursts from 63 KB to 12. That made each group half as dear again, so one core stayed 90% busy for 25 s after a single fault.

| Tried, in one run each with one channel | Packets lost in the 2 s of second copies | Kept |
|---|---|---|
| As it was | 137,000-214,000 | |
| The window allows 128 KB for late acknowledgements, and not 25 ms | 117,000-260,000. A busy receiver also raises the least round trip. | No |
| The library's reader yields after 64 packets | None at one fault, and 79,000 at the next, when its cores were idle | No |
| **The window is at most 256 KB, and 2 Gbit/s for the shortest round trip ever seen** | 3,200-8,900 | Yes |

With 200 channels that took a run's losses from 166,000-206,000 to 6,900-8,600. It binds only on paths of a few milliseconds, so it is a gain for local networks and for this benchmark, and none on the internet.

| QUIC's limit | 200 channels | Harm | One channel |
|---|---|---|---|
| 60%, as it was | 854, 889, 880 | 50, 26 and 4 froze, and the first breached P2 84 times | |
| 60%, with that window | 881, 1,063, 915 | 46, 1 and 0 froze, and the first breached P2 3 times | 1,468, 1,674, 1,610, unharmed, with the yield too |

So the losses were not all of it. A second copy costs QUIC as much as the usual sending, at 525 MB/s against 530. At 60%, and 70% with the movers, the last one waits 1.7 s, which is all that there is.
In virtual time, with 20 viewers at 12 Mbit/s, 80 ms and 1% loss (`testdata/full-core-quic.yaml`), 60% skipped 25 and 17 groups in two seeds. **52% harmed nobody in 12 runs, and is the new limit.**

These runs took turns on a host that withheld 1% to 25% of the machine, which the relay allows for by admitting fewer.

| Withheld, old and new | QUIC, 200 channels | WebTransport | QUIC, one channel |
|---|---|---|---|
| 2%, 2% | 493, then 652 | 500, then 628 (void) | 915, then 1,083 |
| 13%, 5% | 429, then 606 (void; 3 groups skipped) | 414, then 592 | 779 (26 skipped, 2 froze), then 1,041 |
| 16%, 25% | 358, then 376 (void; **P4 breached 100 times**) | 361, then 372 (both void) | 716, then 773 (void; **P4 breached 69 times**) |

A void run's load was late. The breaches in the last were not traced. Real processes could not test lossy lines at a full core: every packet then crosses one process, which was too slow.
