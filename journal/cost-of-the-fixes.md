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

## At 4116be2b

The method is the same, with `hitless drill scenarios/faults/source.yaml` in place of `bench/fanout`. Later commits change nothing on these paths but one refund for QUIC viewers of early frames.

| Figure | dcde4000 | 4116be2b |
|---|---|---|
| TLS viewers admitted, a core | 1,681; 2,011; 2,067 | 1,869; 1,779; 1,800 |
| QUIC viewers admitted, a core | 1,114; 1,152; 1,156 | 1,067; 1,008; 1,177 |
| The full TLS relay's hit at a crash, p99, ms | 0; 0; 0 | 58; 18; 9 |
| The full QUIC relay's | 270; 246; 2,000 | 94; 320; 243 |
| The same when the viewers' own relay crashes | 0; 0; 0 | 130; 119; 124 |
| The full TLS relay's raw lateness, p99, ms | 765; 780; 775 | 775; 775; 770 |
| The full QUIC relay's | 675; 675; 640 | 755; 670; 660 |
| A small mesh's hit when a source crashes, p99, ms | 80; 101; 78 | 87; 98; 86 |
| When it goes silent | 220; 210; 212 | 215; 217; 217 |
| When it turns gray | 428; 422; 426 | 212; 217; 212 |
| That mesh's raw lateness, p99, ms | 24; 21; 21 | 22; 23; 24 |
| A join on TLS, µs | 680; 792; 615 | 870; 827; 749 |
| On QUIC | 998; 725; 859 | 997; 968; 1,014 |
| On WebTransport | 984; 928; 892 | 1,054; 1,143; 1,100 |

By the medians, a core admits 10% fewer viewers on TLS and 7% fewer on QUIC, and the ranges overlap. A join costs 22% more on TLS, 16% on QUIC and 19% on WebTransport.
In dcde4000's third run on QUIC, 285 viewers froze and 16 groups were skipped. No other timed run had either. Of the warm-ups on QUIC, dcde4000's froze 11, and 4116be2b's was void on a busy host.
[The share of a port](keeping-admission.md#the-share-of-a-port) was measured apart.
