# What the fixes since dcde4000 cost

dcde4000 and cf2b8dc4 ran alternately, three times each after a warm-up, on an otherwise idle AMD EPYC virtual machine of 32 cores. The four commands ran side by side, on separate cores. Every promise held in every run.

| Figure | Command | dcde4000 | cf2b8dc4 |
|---|---|---|---|
| TLS viewers admitted, a core | `bench/capacity 2 tls 5000 350` | 1,960; 1,602; 2,004 | 1,788; 1,817; 1,969 |
| QUIC viewers admitted, a core | `bench/capacity 1 quic 1900 130` | 1,179; 1,036; 1,129 | 940; 996; 1,169 |
| Their hit at a crash, p99, ms | The same | 40; 80; 14 | 285; 118; 46 |
| QUIC viewers a busy core | `bench/fanout --subjects quic --cores 1 --viewers 300` | 1,967; 1,437; 1,690 | 1,387; 1,678; 1,951 |
| A join on TLS, µs | `bench/moves -viewers 1000` | 717; 702; 730 | 888; 777; 753 |
| On QUIC | The same | 778; 946; 779 | 1,096; 926; 832 |
| On WebTransport | The same | 1,024; 1,013; 898 | 1,265; 1,052; 1,116 |

By the medians, a join costs 8% more on TLS, 19% on QUIC and 10% on WebTransport. A spare connection takes 0.5 to 1 KB more.
A core admits 7% fewer viewers on TLS and 12% fewer on QUIC, but the ranges overlap, and the host's speed drifted by more than that between runs. Sending on QUIC costs the same.
