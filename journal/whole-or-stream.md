# Whole or stream delivery for our library

**Problem.** Streaming gets a group to the viewer a line time sooner, and spreads the relay's work. But a source that dies mid-group makes the
line carry that group twice. Both are built; which should the library ask for?

## On viewers' lines

`scenarios/fanout/lines.yaml`: 40 viewers, sources crashing and stalling at ten positions in the group. Two runs, on a busy machine.

| Line, times the bitrate | Whole: froze, skipped | Worst hit, ms | Stream: froze, skipped | Worst hit, ms |
|---|---|---|---|---|
| 1.3 | 0, 0 | 160, 140 | 24 and 20, 3 | a skip |
| 2 | 0, 0 | 172, 150 | 10 and 9, 0 | 188, 152 |
| 10 | 0, 0 | 166, 140 | 0, 0 | 381, 258 |

A player sets its margin by the usual arrival. Whole delivery pays the line time in every group, so a fault adds nothing to it. Streaming saves it
in health and pays it in a fault, and on a line of twice the bitrate that is the whole margin of 1 s.

Streaming on a line of 1.3 can also breach P2, and did in three of five runs of `scenarios/faults/viewers.yaml`. The first guess, that the second copy
starts late, was wrong: traced, it starts within 100 ms of the fault with 1.95 s of budget left. It should take 1.6 s, but took from 1.77 s to more than
there was. It is then given up at the last moment, having kept the line from the next group. Falling back to whole delivery would not help: the copy
takes as long either way. But one choice always keeps P2 on that line. After a fault before about 1.4 s into the group the copy fits, and after a later
one the next group ends within 3 s. So a quarter of the copy now goes first and is timed, and the rest follows only if it will fit.

| `lines.yaml` with streaming, 40 viewers | P2 breaches | Skipped | Froze |
|---|---|---|---|
| Always send the copy (skews of 200 and 500 ms) | 0, 1 | 5, 3 | 17, 14 |
| Give up if in doubt (200 ms) | 2 | 13 | 5 |
| In doubt, give up only if the next group ends in time (chosen; 200, 200, 500 ms) | 0, 0, 0 | 11, 9, 9 | 10, 12, 7 |

Those figures are too dark, because the drill's line was wrong. It shrank its receive buffer after connecting, under loopback's 64 KB segments, and TCP stalled
for 200 ms at a time: the same 63 KB took 393 ms or over 600. That was the unexplained 1.77 s. With ordinary segments a copy takes 1.55 s every time, and the
doubt allowed in the trial went from an eighth to a sixteenth.

| Stream delivery at 1.3 times the bitrate | Skipped | Froze |
|---|---|---|
| `faults/viewers.yaml`, 16 such viewers: stalling line; true line | 8; 0 | 0; 8 |
| `lines.yaml`, 40: stalling line; true line | 10; 2 | 10-12; 20 |

What is left is forced. No frame of the dead source's copy can be used, so the group arrives 1.55 s after the standby takes over, against the usual 2.05 s into
the group. A takeover later than 1.5 s into the group is therefore more than the player's second late, and one later than 2.4 s, less the standby's lead, is over
the budget. Only whole delivery avoids it, by being that late always.

Whole delivery has its own limit. On lines of 1.3 and 2, two viewers in the first run got their next group just past P2's 3 s: a fault early in a
group leaves nearly 2 s of group and then the line time. And the budget leaves such a line 0.4 s for skew and failover together: a stall at the end of a group, under a
standby that leads by 200 ms, cost two viewers that group in one run of four.

## At peak load

`bench/pinned-drill 2 scenarios/fanout/capacity.yaml`: 1,800 viewers on 2 cores, unlimited lines, three runs each, alternately.

| | Whole | Stream |
|---|---|---|
| Froze, skipped | 0, 0 | 0, 0 |
| Send window, s | 0.6, 0.4, 0.5 | 0.1, 0.1, 0.1 |
| Longest gap after the source's death, ms | 2,172, 2,072, 2,094 | 2,178, 2,178, 2,215 |
| CPU, % of a core | 47, 41, 43 | 52, 50, 53 |

## Choice

Whole. It never froze anybody, and costs a sixth less CPU. The guess that slow lines need streaming was wrong: they are where it does worst. A choice
for each viewer would stream only to fast lines, which gain least. Streaming stays for applications that want early frames.
