# Viewers of 3 Mbit/s on a long, lossy line freeze when their relay goes silent

**Found by** [the recorded check](../recorded-check.md). The line is the worst that the targets name: four times the bitrate, 80 ms and 1% loss, on QUIC.
The viewers list two relays and have no successor. [`lossy-move`](viewer-skips-at-a-move-on-a-lossy-line.md) has ten times the bitrate, and hid this.

In virtual time, with 40 viewers and three or four seeds a row, the promises held. With b1cbac16, the first row had the same freezes and no skip.

| Delivery | The relay pauses this far into a group | Froze or skipped | Skipped | Longest gap without a skip |
|---|---|---|---|---|
| Ahead | 10% | All | 1 of 120 | 3.3 s |
| Ahead | 20% | All | 1 of 160 | 3.3 s |
| Ahead | 75% | None | None | 3.0 s |
| Stream | 10% | None | None | 2.6 s |
| Stream | 50% or 75% | 278 of 280 | None | 3.5 s |

On real processes, one low-latency viewer in about 100 such moves skipped the group and resumed after 4.0 s, which breaks P2. Its dial had taken 0.86 s.

**Cause.** The viewer doubts its relay only near the group's due time. It must then fetch the whole group in slow start.
A low-latency viewer waits as long, though its frames stop at once: 1.3 s in the case above.

**Tried.** A viewer that begins at an open group never times a whole one, so it underrates its move. Assuming seven round trips for that
left 12 of 24 low-latency viewers with a gap of 3.25 s or more, against 17. That was too little to keep.

**Not tried.** Doubting a relay as soon as its frames or batches stop.

**Test.** `TestViewersOfThreeMegabitsOnALossyLineMoveUnharmed`, in `internal/check/world`.
