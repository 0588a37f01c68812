# The order within a thin burst

**Problem.** In [the region](region.md) a relay's aligned groups are one write each, and its longest wait was 35 µs a viewer: 1 s at 28,500. Two harms came of that order.

- **Late resumptions.** After a fault just behind a group's end, the next group must arrive within 1 s of its own end. Run AK had 177 such breaches of P2. Run AL had none, but only by its faults' phases: its 172 breaches were all skips, on a slow host and a slow load machine.
- **Stock viewers froze** when a burst grew to 1.4 s. Every one in AL's stories watched a *staggered* channel whose groups ended 0.4 to 0.7 s into the burst. They were at the head of their own channel, but its deadline was later than that of the last library viewer of the burst, 0.55 s, so they waited it out.

**Cause.** Libraries that hold groups still had places, as players do that go by arrivals. Their real deadline is the same for all, about 0.9 s after a group's end: that is their age, and what P2 leaves after the worst fault.

**Choice.** Their groups are due then, so channels go in the order in which they ended, which gives the least longest wait. A mover's groups of the first 3 s are due 0.75 s sooner.

## Options

In [the world](world.md), on the edge of `thin_burst_test.go`, with 160 or 240 movers: like 28,000 and 31,000 viewers. Sixteen runs a row: a neighbour's crash and pause, a transit relay's crash and the sources' death, each at two phases.

| A holding library's group is due after | Longest wait without a fault, at those two sizes | Breaches of P2 |
|---|---|---|
| Half its shortest wait, and 150 ms (before) | 1,002; 1,118 ms | 120 |
| Half its shortest wait, and 750 ms | 1,015; 1,129 ms | 133 |
| 900 ms | 931; 1,043 ms | 70 |
| **900 ms, or 150 ms for a mover's first 3 s** | 931; 1,041 ms | 15 |

With that edge starved to 62% and 55% of its time, stock viewers' freezes went from 15 and 44 to none. Libraries had 18 and 67 before, and 13 and 104 after.

**Cost.** Groups of staggered channels wait longer, so the median raw lateness rises by 2 to 7 ms. Movers who go first make that one burst up to 100 ms longer for the rest, whom the fault has not touched.

**What is left** is the 15: a transit relay crashes 20 ms after the aligned groups' end, at the larger size. Every viewer is then touched, and the aligned groups alone take over 1 s, so no order helps.

| Not built | Why |
|---|---|
| Telling the queue when a route died | It could only put touched viewers first. At a gateway's or a source's death those are most of the burst. |
| Letting small channels overtake | They did, and that made the aligned viewers' wait 7% longer. |
| Sending a part of thin groups ahead | It [collapsed real machines](one-measure.md) by packets. |
