# How many viewers a core can admit

All figures are from AMD EPYC virtual machines, over loopback, with viewers of 3 Mbit/s. Admitted counts include the movers.
Runs of `bench/capacity` shared 32 cores three or four at a time, and builds took turns.

## Where it stands

These are three runs of 2152c3c1, in turn with c47ae07b. The host withheld 2% of the machine in the first pair.

| Admitted a core | Target | c47ae07b | Now | Ratio in each pair |
|---|---|---|---|---|
| TLS, 200 channels | 2,000 | 848, 893, 991 | **768** (void), **944, 1,006** | 0.91, 1.06, 1.02 |
| QUIC, 200 channels | 1,200 | 489, 530, 567 | **623, 806, 833** | 1.27, 1.52, 1.47 |
| QUIC, one channel | | 811, 862, 933 | 1,121, 1,265, 1,286 | 1.38, 1.47, 1.38 |

No promise broke, and nobody froze. c47ae07b skipped 42 and 84 groups on TLS, and this build none. **Every target here is missed, and so is twice c47ae07b.**
More viewers make a longer burst: on QUIC with 200 channels the hit p99 at a crash is 870-1,170 ms, and was 525-580.

### Before the changes below

| Admitted a core | c47ae07b | Then |
|---|---|---|
| TLS, 200 channels | 918 (714 groups skipped), 966, 925 | 935, 993, 970 |
| TLS, one channel | 1,529, 1,836, 1,733 | 1,583, 1,836, 1,632 |
| QUIC, 200 channels | 463, 511, 503 | 513, 563, 556 |
| QUIC, one channel | 844, 875, 838 | 945, 1,008, 955 |

The promises held in all 24 runs, and nobody froze. The hit p99 at a crash, on TLS with 200 channels, is worse: 900-1,275 ms, against 400 and 600 in c47ae07b's two clean runs.

## What P2 allows

A source dies at a group's end. Its second copy is due 1.9 s later, and it takes 0.1 s to notice and to ask. Where the standby had ended the group, the next is owed too: two groups in 2.5 s, or 63% of the core.
The links must fetch every channel again in that time, and go on with the next group. In the runs, the second copies took about twice as many seconds as the share of the core that had been busy. At 70% the last are at their limit.
Newcomers stop at 60%, and a dead neighbour's tenth makes that 66%. **So the limit is within a few points of P2's.**

It was tried without the allowance for cores that slow, on TLS with 200 channels.

| Limit | Admitted | Busy before the last fault | Harm |
|---|---|---|---|
| 60% | 935-993 | 62-66%, before the movers | None |
| The demand test alone | 1,263, 1,369, 1,262 | 71-85% | P2 breached 5, 192 and 12 times; 49-57 froze |
| That, and a quarter more | 1,432, 1,741, 1,666 | 79-92% | P2 breached 904 and 1,896 times; none in the third |

**So there is no setting for dedicated cores.** The demand test is too hopeful without the allowance. It goes by the quickest 200 ms of the usual sending, which has a popular channel in the cache and no link to read.
In a real burst that speed fell by a tenth to a half. Its figure also swings by a fifth between readings, and viewers get in at the best one.

## Where a full core's time goes

These are milliseconds in a period of 2 s, by `perf`, as the mean of three runs before the changes below.

| | TLS: 965 viewers, 160 channels | QUIC: 540 viewers, 120 channels |
|---|---|---|
| The cipher | 210 | 129 |
| The kernel's sending | 268 | 197, with the next |
| Turns, and on TLS the copies | 223 | |
| Making packets; acknowledgements and timers | | 79; 67 |
| Reading links | 194 | 161 |
| Shards and splicers | 111 | 96 |
| Refusing as many again | 81 | 51 |
| The collector, the scheduler and the rest | 186 | 144 |
| All | 1,273 | 924 |

A viewer on TLS costs 0.73 ms, of which 0.50 is the cipher and the kernel. The rest of the core's load is 570 ms, against a [floor of 110](link-reads.md#the-roofline) for the links.
At 66% of the core those floors would allow 2,400 viewers, so today's figure is 40% of the roofline. With viewers at their floor and all else as it is, it would be 1,500. With the reverse it would be 1,650.
2,000 needs both, and no part that is ours is over a sixth of the profile. Order gains nothing, since the core has no rest in the burst.

The kernel's zeroing of socket pages is 9% of the profile on TLS, and 18-21% on QUIC with one channel. Booting with `init_on_alloc=0` should end that, but could not be tried.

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

## A viewer on QUIC

This is `bench/fanout --one-channel --subjects limit-quic,quic-ahead`, three times in turn, on a machine that others used.

| The bare loop | Now | c47ae07b | Target |
|---|---|---|---|
| 1,891-1,926 viewers a busy core | **1,429-1,481** | 1,244-1,319 | 2,100 |

So the relay is at 77% of the bare loop, and on this machine the target is beyond that loop. The loop had 130 viewers and the relay 300, so sleeping and waking weigh more in the loop's figure.

| Share | What |
|---|---|
| 30% | The kernel's sending, of which 18 points are zeroing pages |
| 16% | The cipher |
| 17% | Receiving and acting on acknowledgements, and timers |
| 12% | The scheduler, on a core that is a fifth busy |
| 7% | Making packets, with the copy |
| 6% | Turns |
| 12% | The link, the collector and the rest |

A fuller core is cheaper. In the drill, whose clients acknowledge every 30 packets and not every 7.5, a busy core served about 2,000.

## A join

The floor is a server that only accepts, shakes hands with `crypto/tls`, checks one ES256 signature and writes 5 KB. It took turns with `go run ./bench/moves -viewers 1000 -cores CORE`.

| µs | Three runs |
|---|---|
| The curves alone: the key exchange; the signature; the token's | 67-84; 39-41; 71-86 |
| The floor | 422, 465, 467 |
| TLS | **606, 681, 691** |
| QUIC | **864, 923, 943** |

The target of 500 leaves a tenth of the floor for a session, its subscriptions and its seat. The cheap choices are made already: `hitless init` writes P-256 keys for certificates and tokens, the Go library's viewers ask for P-256, and tickets work.

| Share of a join | TLS | QUIC |
|---|---|---|
| `crypto/tls` | 34% | 29% |
| The token, which is parsed twice | 15% | 8% |
| QUIC's loop | | 20% |
| Subscribing, and the first group | 11% | 11% |
| The scheduler | 7% | 8% |
| Allocation, which is within the other rows | 11% | 9% |

Nothing was changed. One parse would save 2%. HS256 would save a tenth, but lets every relay sign.

**Movers' handshakes have no price.** A tenth of a full core's viewers take 70-90 ms, once, and are rationed meanwhile. Packets have none either, since a relay [can't read its limit](full-core.md#packets-and-handshakes).

## HLS players

A core that serves 2,300 when it is always busy had let in 940, and the guess was a wrong price. It is right: the limit is 60% of the core, and a rush is slow to reach it.

| 1,700 ask, 50 a second, and the refused ask again each second | Admitted | Share of the core |
|---|---|---|
| For 15 s after the last has come, as in `bench/hls`; two runs | 805, 894 | 47%, 52% |
| For 70 s; one run | 1,071 | 60% |

A busy core served 1,713-1,777 there. During the rush the core was 63% busy, since handshakes and refusals took their part, and a new player counts in full for 12 s beside its first segments.
That was left as it is: the time is really spent, and discounting it would let a client who asks in a loop make a relay seem idle.
