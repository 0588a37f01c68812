# What HTTP/2, QUIC and a join still cost

All figures are from one core of a busy Xeon virtual machine, over loopback. Builds took turns.

## HLS on HTTP/2

**The problem.** A video segment cost twice what it does on HTTP/1.1, and the target is 1.3 times. Go's server writes each frame of 16 KB by itself, from a new goroutine. With its header that is two TLS records, and each was a system call.

**The decision.** Four full frames share a call. Any shorter write sends them at once, and a timer does after 1 ms, since the client's window may have closed behind them.

| µs for 750 KB, with 100 connections; median (range) of three | HTTP/1.1 | HTTP/2 | Ratio |
|---|---|---|---|
| c47ae07b | 652 (587-683) | 1,279 (1,200-1,431) | 1.96 |
| Frames share calls | 584 (558-655) | 956 (929-1,076) | **1.64** |
| nginx | 768 (740-792) | 863 (806-1,040) | 1.12 |
| Frames of 64 KB, by the client's leave | 621 (617-711) | 976 (901-1,060) | 1.57 |

An earlier set gave 1,400 and 1,130 for the first two on HTTP/2.
**A wrong guess:** that the goroutine for each frame was most of the rest. The last row has a quarter of them and is no faster, so large frames that the relay would split were not built.
In the profile the library's loop, its scheduling and its two extra copies take 40%. Only a server of our own would avoid them. [Later work](hls-speed.md#http2) built them, and agrees.

## QUIC

This is percent of the core for 300 library viewers of ten channels, each with a browser's acknowledgements: `bench/fanout --subjects quic-ahead --channels 10 --viewers 300`. Nothing was changed.

| | Share | Floor |
|---|---|---|
| Sealing and copying | 6.7 | 5.8 |
| The kernel's sending of groups | 2.9 | 2.9 |
| Receiving and opening acknowledgements | 1.5 | 1.5 |
| Acting on them | 2.9 | |
| Timers, which mostly send bare acknowledgements | 1.6 | |
| The viewers' turns | 2.5 | |
| The runtime's scheduler | 1.6 | |
| All | 19.7 | 10.2 |

A group takes 23 calls, of which 4.6 are bare acknowledgements of the client's pings and stream credit. It brings 75 acknowledgements in 33 visits to a connection that has left the cache.

- The client decides how often it acknowledges. The Go library could do so less often, but no browser would gain.
- The bare acknowledgements could ride on the next batch, for about 4%. That needs a stated delay of 0.4 s, which a lost subscription would then wait for.
- Fewer visits need longer naps, and [4 ms gained nothing](quic-speed.md#changes).

## A join

`go run ./bench/moves -profile DIR` on TLS, QUIC and WebTransport together:

| Share | What |
|---|---|
| 31% | `crypto/tls`, of which the key exchange is 11 points and the signature 7 |
| 17% | The token, of which its signature is 12 |
| 8% | System calls |
| 7% | Growing stacks |
| 37% | The rest, in which nothing is over 5% |

So the libraries and the kernel take 56%. That is the whole target of 0.5 ms on QUIC and WebTransport, whose joins take 0.96-1.12 ms on an idle machine.

- Growing a stack once, at the start of a handshake or of a token's check, took that 7.2% to 5.1%. It was not kept, since each waiting handshake would hold 16 KB.
- Remembering verified tokens would gain 17% in this benchmark, whose viewers share one, and nothing where each has its own. It was not built.
