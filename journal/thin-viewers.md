# What a thin viewer costs

## The problem

At full size a relay has 25,000 viewers of 5 KB groups, a third on QUIC. There a collection cost about 2.5 CPU-seconds and came every 6 s, and the load's own collections
coincided with its stalls. The machines carry about 50,000 packets a second, and a dead neighbour brings 2,300 handshakes at once. Thin viewers also cost 6-12% more CPU than in the last release.

`bench/thin` is one such edge at a quarter of the size. Its figures are in [docs/performance.md](measurements.md#capacity).

## Garbage

Shares are from allocation profiles of 6,000 viewers on 20 channels, except the last row of the relay's, which needs 800 channels to show.

| Where | Share | Cause | Change |
|---|---|---|---|
| Relay | 44% | quic-go's write that doesn't wait has room for one packet, and allocates for more. | It is lent a pooled buffer, which comes back when the peer has the whole stream. |
| | 21% | The port's probes were copied and sorted ten times a second. | The slices are kept. |
| | 5% | Each reading of `TCP_INFO` escaped to the heap twice. | A pooled reading. |
| | 5% | Opening a stream with a cancelled context, meant as "only if there is no wait", always failed on QUIC. So each group paid for a context and a timer, and had another timer for its deadline. | The stream is tried first. One timer serves a connection, and is stopped when all is acknowledged. |
| | 18% | Each group was joined into one buffer that small ones never needed, and its list of frames grew by doubling. | Not for small groups; the list starts at the last group's length. |
| Go viewer | 85% | An allocation for each frame, and the same doubling: 14 KB for a 5 KB group. | Payloads share blocks, and `Group.Release` hands those back. The load makes a sixth of the garbage. |

What is left for each group is mostly its stream: about 0.5 KB on TLS, and 1 KB in quic-go.

| Other ways to queue a small group on QUIC | Why not |
|---|---|
| The write that waits | The last packet leaves before it returns, so the FIN takes another, and an acknowledgement for that. |
| Feed a packet's worth at a time from the sender's `CanSend` | It uses no private field. But a change of address takes our sender away, and would strand the rest. Not built. |

The first version pooled the frame that points into the buffer too. A review found that quic-go, when it splits a lost frame, can put that frame in its own pool, so two connections
could have shared it. The frame is now allocated. No test had met this.

## What a connection keeps

A viewer has about 27 KB of heap in 200 objects and 8 KB of stacks, and that hasn't changed. No item is over 8%: the largest are the cipher's tables.
A QUIC viewer has six goroutines: two of quic-go's, two that accept streams and two that wait on idle ones. Four could be one that selects on the library's private channels.
Scanning stacks was under a quarter of a collection, so that would save about a tenth of something that is now rare. Not built.

## Packets

A thin group was already one run of packets and one acknowledgement, on both transports, when the relay's cores were busy. An idle core would take a QUIC connection's goroutine at the
first write, and send the notice alone. `Hold` now makes the sender refuse packets until the group and its FIN are queued. On two busy cores that saved 6% of QUIC's sends.

The rest is about a fifth of the packets, and was left: a question for the clock every 30 s, a ping on TCP about every 20 s, and stream credit on QUIC every 16 groups.
QUIC needs four packets for such a group, since quic-go makes none over 1,452 bytes.

A join had more to give. Packets both ways, from the dial until just after the first group, by `bench/moves`:

| QUIC | Packets |
|---|---|
| Before | 20-24 |
| Each end keeps its first messages back for 2 ms, as TCP's cork does, and the request for a track's info ends its own stream | 15-17 |

That line has 100 ms of round trip, so the count stops before the search for a larger packet size. That is three probes and their acknowledgements at each end. The viewer's had been turned off,
and came back by accident with another change; they are off again. The relay's stay, since at 1,280 bytes each group would take a fifth packet.

Gathering costs a move up to 4 ms. It is the sender's pacing that waits, so nothing has to wake the connection, and a client needs no further private field.
A source does not gather: its sender would then begin before the handshake is confirmed, and could take a handshake packet's acknowledgement for a short round trip.

The handshake's CPU did not change: 1.5-1.9 ms at the relay before and 1.5-1.8 after, in three pairs. It is as flat as [moves.md](moves.md) found: on QUIC 13% is TLS, 5% the token, 7% growing stacks, and 14% the collector in a fresh process. Resumption was not tried again.

## Runs

CPU for a viewer and a group, in µs, by `bench/thin`, in turn:

| Machine | Last release | After |
|---|---|---|
| Idle | 135, 135, 143 | 123, 120, 127 |
| Busy | 158, 175, 161 | 122, 140, 131 |
| Its host withheld the cores; not comparable | 938 and 440, admitting a third and three fifths; 143 in a quiet minute | 253, with P4 breached; 202; 242 |

Other changes to the relay lie between the two, so not all of the gain is from these. Sends came out the same as the last release's.

## Left alone

| Cost | Share of a relay's CPU | Why |
|---|---|---|
| The runtime rescans its timers whenever one is set earlier, as QUIC's are for each group | 3-7% | A wheel of our own for signs of life and idle checks would shrink what it scans. The target was met without. |
| Growing the stacks of short goroutines | 3%, and 9% of the load's | The remedy is a dummy frame at the top of each. |

## Halving it: missed

The aim was 50 µs, by deciding once for all the viewers of a track, waking fewer threads and charging the meter once a batch. The profile says that those are not where the time is.
These are shares of an edge in `bench/thin`, by `perf`, with [one queue](one-queue.md), on a busy machine where a group cost 112 µs.

| Work | Share |
|---|---|
| Turns, in all | 36% |
| Of which the kernel's sends; the cipher; the transports' own code | 10%; 2%; about 11% |
| Of which the queue; the pulse's alarm; the cursor's decisions; the meter | 3.4%; 1.3%; about 2%; 1.1% |
| The 200 channels: their link, splicers and tracks | 23% |
| The runtime's scheduler, with 2,200 sleeps a second | 12% |
| QUIC's acknowledgements | 8% |
| Questions for the clock; probes; TCP's expiries | 4%; 2.6%; 1.7% |
| The drill's reading of metrics; the collector | 4.6%; 2.6% |

**With no turns at all a group would cost 72 µs.** Sharing decisions and batching the meter could save 3% at most, and were not built. Nor was starting a runner's successor only when a send blocks: reasoned, it saves about 1%, and any write of a notice may block.
What is left to try is the channels' cost, and a question for the clock that needs no goroutine and packet of its own.

Three small changes stayed. Each is under the noise of a run, so its gain is the profile's: a library's round trip is read every 30 s for small groups, not 5 (1%); a turn reads the clock three times less; and what a frame touches in its track lies together (under 1% with 200 channels of video).

On a 32-core machine, alternately, with the three benchmarks side by side. The second column includes the changes to links that came at the same time.

| | c47ae07b | With one queue |
|---|---|---|
| `bench/thin`, µs | 109, 106, 108 | 115, 114, 108 |
| `bench/fanout`, viewers a core | Void, 1,038, 1,011 | Void, 1,113, 1,167 |
| One channel, over the bare loop | 0.78, 0.81, 0.94 | 0.92, 0.97, 0.87 |

The void runs lacked groups. The host kept the cores waiting longer in the second column's runs, and the bare loop itself varied by 14%, so none of these differences is firm.

## Wrong guesses

- **That the heap was the problem.** It was the rate of garbage, and two thirds of that came from two places.
- **That the load's garbage was the payloads.** They were a third of it.
