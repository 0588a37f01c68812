# The QUIC server, from its gate towards the bare loop

## The problem

[The server](quic-server.md) met its gate only narrowly: 2.07 times ae1f77f5's viewers a core, but 1.82 with 20 channels, and a longest gap about 70 ms worse at 1% loss.
Those figures took patched builds of both relays and of quic-go.

## Measuring

`bench/fanout` now gives each QUIC viewer a line of its own, at 100 Mbit/s and 20 ms, on which it acknowledges every 7.5 packets. Chromium does every 9. So any build runs unpatched, and moq-relay too.
`limit-quic` is the roofline: it only seals, sends 45 packets a call, and opens acknowledgements. It takes 1.5 µs a packet, of which 40% is the cipher and 45% the kernel.
An earlier bare loop did 4,400-5,400 viewers a core, but on another machine, flat out, and to three sockets.

The medians are in [docs/performance.md](measurements.md#fan-out). These are all the runs of 85115216, in turn with ae1f77f5, four at a time on a machine that ran nothing else. The builds differ in much besides the server.

| Viewers a busy core | ae1f77f5 | Ours | Ratio in each pair |
|---|---|---|---|
| QUIC, 300 offered | 613, 718, 726 | 1,509, 1,678, 1,818 | 2.5, 2.3, 2.5 |
| WebTransport | 506, 538, 591 | 1,371, 1,714, 1,904 | 2.7, 3.2, 3.2 |
| QUIC, 20 channels | 459, 595, 436 | 1,325, 1,311, 1,454 | 2.9, 2.2, 3.3 |
| WebTransport, 20 channels | 405, 401, 453 | 1,052, 1,311, 1,490 | 2.6, 3.3, 3.3 |
| QUIC, 150 | 504, 515, 705 | 1,224, 1,411, 1,379 | 2.4, 2.7, **1.96** |
| The same, 20 channels | 448, 448, 609 | 839, 991, 1,121 | **1.87**, 2.2, **1.84** |
| QUIC, 100, at 12 Mbit/s, 80 ms and 1% loss | 412, 434, 365 | 862, 873, 1,000 | 2.1, 2.0, 2.7 |

Of 300, ae1f77f5 delivered 27-64% too few groups, and ours all. Its fixed costs then fall on fewer viewers, which is why 150 were run too. There, 20 channels have only 7.5 viewers each, and ours spends half its time on ingest and ticks.
Of 500, ours delivered up to 30% too few, since a burst of whole groups may last only 0.6 s. On another such machine, 648d045b served 1,929, 1,947 and 2,103 a core with 560 offered.

## Changes

Gains are shares of the relay's CPU in single profiles on a busy machine, so they are rough.

| Change | Its gain alone |
|---|---|
| Go's poller no longer watches the sockets, since it woke a thread for each datagram, in or out. It watches an epoll file that rings once. | 4% |
| A busy socket is read every 2 ms. 4 ms gained no more. | 6-10% |
| A batch of one stream's bytes has one record, which an acknowledgement splits. | 3%, and about 95 KB a viewer |
| That batch is sealed in a loop of its own. | 4% |
| Streams point at a group's own frames, so no joined copy is made for each channel. | Not measured alone; an earlier profile had 4% |
| `/proc/net/dev` stays open. | 3% at 300 viewers |
| Sessions on TCP, and tokens, share the runtime's timers. | Not measured alone. Its scans of them took 6% at 25,000 viewers. |
| The Go library acknowledges every tenth packet, on paths of 8 ms or more. | At 12 Mbit/s, a quarter of the acknowledgements or fewer. No benchmark above uses it. |

## At 80 ms and 1% loss

| Seen | Change | Its gain alone |
|---|---|---|
| A lost last packet or repair costs a timeout or another round trip. | On a long, lossy line they are sent twice, within one packet in 24. | Of 960 groups of 750 KB, p99 went from 767 to 720 ms, for 0.7% more packets; of 60 KB, from 274 to 240, for 4%. |
| Four chance losses in a part that was sent ahead halved the rate, and such parts could not win it back. Gaps reached 2.58 s. | The cut is at most twice the share lost. | The longest gap in 24 worlds was 2.45 s. |
| A write after a pause could begin at three quarters of the rate, to drain a queue that had gone. | It begins at the full rate. | The mean of those worlds' longest gaps fell by 15 ms. |
| Ten packets at once overflow a queue of 100 ms below 1.2 Mbit/s. | A burst lasts 20 ms at most. | At 0.9 Mbit/s, loss went from 25% to under 2%. |

With real processes, a whole group's lateness at p99 was 615-623 ms, against 722-742 at ae1f77f5.
In 12 worlds of `lossy.yaml`, with only QUIC and WebTransport, beside the last build on quic-go, the means were as follows. The two changes of rate were tuned on those seeds.

| ms | quic-go | Ours |
|---|---|---|
| Median lateness away from faults | 543 | 502 |
| The worst lateness: away from faults; at a crash; at a stall | 690; 676; 799 | 644; 620; 795 |
| The longest gap | 2,304 | **2,328** |

So no group comes later, but the gap is still 24 ms longer, since the group before it comes sooner.

**A wrong guess:** that lost tails made that gap. Sending them twice did not shorten it.

## What is left

| Goal | Now | Why |
|---|---|---|
| 2,100 viewers a busy core | 1,769, or 68% of the bare loop | The cipher has 35%, the kernel's sending and receiving 28%, and the copy behind each frame's header 4%. Our bookkeeping has 17%, much of it on a connection's first touch by an acknowledgement. The relay's ticks and the runtime have the rest. |
| 1,200 admitted a core | 1,147-1,228 | Without the lower limit for QUIC in `core/room`, a core took 1,630 in one void run, and a source's death then made groups 1.45 s late. So the limit stays. |
| A join in 0.5 ms, or 0.8 on WebTransport | 0.81; 0.99 | TLS takes 0.69 on the same core. `crypto/tls` is 26% and the token 12%; scheduling, allocation and growing stacks are 27%, and the rest is flat. |
| A parked connection in 10 KB | 12.2 | Its ciphers' tables are 3.4 KB. Dropping them between keep-alives would meet the goal, but by estimate make a full relay collect a fifth more often. Not built. |
| 25,000 thin viewers on 1 core | 1.2, scaled from 6,000 | A third is system calls, 15% the runtime's scheduler, and a fifth the channels' ingest. |

## Checks

After these changes [the four stacks](quic-gate.md#other-stacks) crossed the bad line twice more, with no wrong byte and no missing group. Four of the fuzzers ran again, for 30 to 180 s each.
The largest source survived 20 floods of 20, now that its groups are covered before their handlers run. Nobody else has read the new code.
