# The benchmarks carry a real edge's load

**The problem.** `bench/fanout` had one channel, published at the measured relay, and `bench/capacity` had eight. With 200 channels a core served 1,540 viewers where it served 3,740 on one.
No drill killed every source on a full core. `bench/hls` offered both versions of HTTP, so the relay picked HTTP/1.1 in the rows labelled HTTP/2, and its 32 connections halved a playlist's cost.

**The decision.** Both have 200 channels with sound and captions, which come over a link. 40% of viewers watch one, and the rest follow Zipf's law. Every byte of every track is checked.
The load and the judge are this tree's, and `RELAY` names the relay, so two builds get the same load. One channel stays as a second row, beside the bare loop.

## The baseline

This is c47ae07b's relay, three times, on an otherwise idle AMD EPYC virtual machine of 32 cores, over loopback.
The two drills ran side by side on 16 cores each. The other rows ran side by side on five to eight cores each.

| Measure | Command | Runs |
|---|---|---|
| Viewers a busy core, TLS, 200 channels | `bench/fanout` | 1,012, 1,084, 1,098 |
| The same with 800 viewers, and not 500 | `bench/fanout --viewers 800` | 1,545; twice some were never admitted |
| The same on one channel, with 800 | `bench/fanout --one-channel --subjects tls-ahead --viewers 800` | 2,831, 2,770, 2,909 |
| Whole groups on one channel, over the bare loop | `bench/fanout --one-channel` | 0.70, 0.90, 0.63 |
| Admitted a core, TLS | `bench/capacity 1 tls 2500 100` | 885, 942, 960 |
| Admitted a core, QUIC | `bench/capacity 1 quic 1500 60` | 503, 507, 511 |
| A video segment on HTTP/2, over HTTP/1.1 | `FOR=500ms bench/hls/run.sh RELAY` | 2.80, 2.04, 2.55; nginx 1.27, 1.76, 1.12 |
| A thin viewer's group, µs | `bench/thin` | 108, 102, 100 |
| A join, µs | `go run ./bench/moves -viewers 1000 -cores CORE` | TLS 695-780, WebSocket 793-958, QUIC 959-1,040, WebTransport 1,066-1,121 |

The promises held in all six drills. When every source died, the hit p99 was 575-775 ms on TLS and 470-1,095 on QUIC, against a target of 150, and one run on QUIC skipped 6 groups.
The admitted viewers watched 157-165 channels on TLS, and 112-120 on QUIC.

## What went wrong, and what the figures hide

- **800 viewers was the wrong default.** The relay refused some in two runs of three, so the default is 500. A run with a missing group gives no figure.
- **The figure includes the channels' cost, so it depends on the number of viewers.** 500 viewers take 0.46-0.49 of a core, and 800 take 0.52. On one channel 800 take 0.28. Compare only equal numbers.
- **`hitless_viewers` overcounts.** A viewer that is refused its picture may keep its sound and captions. The figure is therefore subscriptions less twice the sessions, which holds while no such viewer has only one of the two.
- **A scenario's `egress` only tells the judge.** The script now gives the relay the same 30 Gbit/s a core, and withholds the figure if viewers fill half of it.
- **The ratio to the bare loop is noisy**, since 600 viewers keep that loop only 0.13-0.17 of a core busy. Use more `--groups` and `--rounds` to judge a target.
- A drill's captions have a small frame for each picture. Those of `bench/fanout` are one event in each group's time.
- `bench/moves` has its relay built in, so run it in each build's own checkout.
