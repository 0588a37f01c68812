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

**That cause was wrong for the rows of Ahead.** At 10% and 20% the relay was still holding the end of the group before, for 0.48 s. The viewer had every frame of it and
a notice with their number, and fetched it all again for want of the FIN. No quicker doubt could have helped much.

**Fix.**

1. A whole group's notice says when no other copy of it was begun. Once its end is overdue, and 200 ms after its last bytes, a library that has so many frames delivers it.
   The count alone would not do: a copy that was cut can have as many frames, and its reset can be lost. A second copy therefore still needs its FIN.
2. In stream delivery, on a path of 50 ms or more and with no crowd, a viewer asks its relay 120 ms after frames stop, and waits a round trip and 200 ms for the answer. That took 1.2 s, and takes 0.4 s.
   A relay whose source has stalled answers, so that costs a question and no dial.

With 16 viewers and one seed a cell, nobody skipped. Each cell has those who froze, and the longest gap. The first change acts on the first row, and the second on the second.

| The relay pauses at | 10% | 20% | 50% | 75% | 95% |
|---|---|---|---|---|---|
| Ahead | 0, 2.5 s | 0, 2.5 s | 0, 2.7 s | 0, 2.8 s | 0, 2.7 s |
| Stream | 0, 2.1 s | 0, 2.1 s | 0, 2.5 s | 3, 3.2 s | 16, 3.5 s |

**Still open.** In stream delivery no end is held, and a group takes 0.8 s in slow start. After a pause late in the group, that leaves too little of the margin to notice and to dial.
Only resuming in the middle of a group would cure it. The case `stream-at-the-end` is marked as expected to fail.

**Tried for that.** Every viewer on a path of 50 ms or more kept a spare connection, so that no dial was needed. In eight seeds of that case all 64 viewers still froze, and the longest gap fell only from 3,405 to 3,353 ms. An earlier question as well changed nothing. Nobody skipped, and neither was kept.

**Test.** `TestViewersOfThreeMegabitsOnALossyLineMoveUnharmed`, in `internal/check/world`.

The skips at a source's stall had [another cause](stream-skips-a-second-copy-that-would-fit.md), and are fixed.
