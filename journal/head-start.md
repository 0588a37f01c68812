# A head start for slow lines after an early fault

Stock viewers have since lost it, for P1's sake: see [bugs/stock-viewer-reads-a-group-that-is-withdrawn.md](bugs/stock-viewer-reads-a-group-that-is-withdrawn.md).

## The problem

P2's clock starts at the fault. If that is at the start of a 2 s group, whole delivery has 1 s left for the standby's lag and the viewer's line. On the worst line that
the promises cover, a stock client on TCP takes 0.75 s at the median and over 1 s for up to a tenth of its groups, and about one viewer in 40 resumed late.

That had been put down to loss, but it was the smaller part. With a standby that lags by 450 ms, every viewer was late, on QUIC too. Two seconds of group, the lag, half a second
on a line of four times the bitrate, and half a round trip come to 3 s before any packet is lost. So nothing that starts when the group is whole can keep P2.

## Options

| Option | Outcome |
|---|---|
| The drill's window of 256 KiB is too small | No. It is the default of @moq/qmux 0.3.3 and of the Rust crate qmux 0.5.3. |
| Send past the window | Not built. @moq/qmux checks it. |
| Recover from loss sooner; save the round trip before the FIN | [Tried before](lossy-lines.md#stock-viewers-on-tcp). The first was worse, and the second left 3 of 160. |
| Send ahead only what an application cannot see: the key frame less a byte | Not built. It saves that frame's share, 0.1 s or so, where the lag needs 0.5 s. |
| Send every group ahead on slow lines | Not built. Every failover would then cut a group that a stock player has begun to show. |
| **Send ahead only the group that resumes playback, and only from when the line needs it** | Chosen. |

The price is paid if the standby fails too, within the head start. The stream is then reset, as one that has gone stale is, so P1 holds on the wire. But a player that uses frames
as they come has shown some of them. That takes a slow line, a fault in a group's first half or so, and a second fault within about a second of that group's end.

The group's end is held. It would otherwise come up to 0.7 s sooner than the viewer's usual, and a player that goes by its earliest group would freeze on the next slow one.
It was first held until 2.6 s after the fault. An end that was lost then came 0.3 to 0.4 s later, and one of 160 missed the 3 s. The margin now grows with the round trip.

A cut does not mark every failover: a source can die between two groups, and another path to the same source cuts nothing. So the splicer tells its sink.

## Results

Forty stock viewers at 12 Mbit/s, 80 ms and 1% loss, with the source killed 20 ms into a group. Builds ran alternately on three cores.

| Viewers who resumed after more than 3 s | Before | After |
|---|---|---|
| Standbys within 100 ms, TCP, four runs | 4 of 160 | 0 of 160 |
| Standbys 450 ms behind, half on QUIC, two runs | 80 of 80 | 0 of 80 |
| `lines/early-fault.yaml`, which has both | 38 of 80 | 0 of 160 |
| The first, while other work took the cores and an ordinary group took 1.1 s | 71 of 160 | 5 of 160 |

One run each held with the source stalled, the source killed between two groups, a transit killed, a transit paused, and our library asking for whole groups. So did one with the released library.
In `early-fault.yaml`, one viewer froze in half of the runs, before and after: the lag and a slow group together are over its second of margin.

On a line of 1.3 times the bitrate, which the promises don't cover, the group before is still on the line for 1.5 s. Stock viewers there resume after 3.05 to 3.2 s, where they took 3.4 to 3.6.
With `fanout/lines.yaml` made all stock, 3 of 299 groups were skipped with no fault, and 2 before. The one that was read came 10 s after the viewer had connected, in both runs, which fits
BBR's probe of the round trip. That was not confirmed.

## Our libraries needed it too

It was first built for whole delivery only, on the guess that sending ahead leaves little for a group's end. The independent check then resumed a library viewer after 3.01-3.07 s: its groups were 125 KB,
which is one batch, so nothing went ahead. Smaller batches during a failover would multiply the packets of every thin viewer. So the head start now goes by the time that a viewer's last write takes, whatever its delivery.
