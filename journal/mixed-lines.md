# Second copies on mixed lines

**Problem.** Six edges had 96 viewers of 5 Mbit/s, which is 40% of their ports. Half had lines of 10 ms, a quarter 80 ms with 1% loss, and a quarter 20 Mbit/s. A stall late in a group made up to 14 skip, and none did on ports of 10 Gbit/s.

**Cause.** A second copy was one write, which took its time at the port all at once. Slow lines go first, and need half a second for it. So their bytes came on top of the quick lines', and the port lost half of its packets for 0.7 s.
Repairs took no time at the port, so its queue never drained. TCP's BBR ignores loss and our QUIC yields to it, so those who skipped were on QUIC.

**Choice.** A large write to a library goes in batches. Each takes its time at the port when the line is ready for it, ahead of turns that have not begun. A lost packet takes three times its size.

These are groups skipped, with the frozen viewers in brackets, in three seeds without `egress`:

| | A stall at 77% | At 80% | A crash at 80% |
|---|---|---|---|
| One write | 14 (1) | 12 (3) | 1 |
| Batches | 13 (1) | 9 | 2 |
| And repairs count once, or four times | 1 or 2 (0 or 1) | 2 (1) | 1 or 2 (0 or 1) |

With three times, ten of fourteen fresh seeds harmed nobody. Each of the others cost one viewer a group, one of them a freeze, and three P2. The three that were read were on QUIC.

**What is left.** A connection holds up to 250 KB that has had its time and not yet gone, and the port's queue is 500 KB. A rate that was found is also up to twice too high, since a light load never tests it.
Stock viewers' whole groups are still one write.

## A stall at a leading standby's end

With a lead of 200 to 340 ms, 6 of 60 such runs at a full edge skipped 2 or 3 second copies for the next group's sake. The time to resume ran from the stalled source's last frame.
But the promise rests on the next group only if the fault came after the standby's end, so it runs from that. None of 66 stalls then harmed anybody.
The skip also began at 2.9 s, where admission allows 3 s, and now begins at 2.95 s. Of 50 runs that were aimed at the worst moment, two still cost one viewer a group.
Both were a pause of the ingress, beside a lead of 290 ms. The splicer waits for the active source's usual end and 0.2 s more, however early the standby's copy is whole.

Without `egress`, 43 of 44 full edges whose viewers came over 13 s were unharmed, and the last is mended by that. Of four whose viewers came in 2 s, two skipped 1 and 36 groups.

## Few viewers' probes

A port of 15 Mbit/s fits two viewers, whose probes expired before they proved anything. So it was taken for 19, and then for 25. Without `egress`, few probes now count three times as long, and it is taken for 15.7.
With `egress`, two viewers behind one slow proxy made a port of 1 Gbit/s pass for 23 Mbit/s. A handful of viewers can no longer disprove the setting.
