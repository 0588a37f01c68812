# Telling poor lines from a full network

**Problem.** A relay [paces its bursts](overload.md#pacing-to-the-network) after eight late acknowledgements in a row. A test in which two
thirds of the viewers answer late for their own reasons failed about once in a hundred runs, and looked merely flaky. It was a fault in the
estimate. The last probes of a burst can all be on poor lines by chance, and answers arrive in order of their delay, so those that count
seem to show a growing queue. A step from one line's 100 ms to another's 200 ms was read as 100 ms of queue built in 16 ms, and the pace
was cut to a fraction for everybody.

Each option ran 40 times in virtual time, with 1,000 viewers whose burst takes 100 ms unpaced.

| Option | Bursts of 800 slowed, with 11 lines in 12 late by 100 or 200 ms | The longest queue in a network that is really full, with half the lines poor (300 ms unpaced) |
|---|---|---|
| Before | 58, to as much as 499 ms | 37-61 ms |
| Learn the share of poor lines, and demand a run too long for chance | Not run on this mix. With 5 in 6 late by 100 ms it cut the pace in 1 burst, against 212. | 67-132 ms, and in 8 runs of 40 it **never paced** |
| Leave the largest step out of the growth | 0 | 47-71 ms |
| The same, if it is over half of the growth | 0 | 45-68 ms |
| The same, if it is also over 20 ms (chosen) | 0 | 36-59 ms, in 160 runs |

The second looked right, since it attacks the chance itself. But a missed jam can collapse a mesh, where a false one costs at most 400 ms of
one burst. So false alarms stay, and are made cheap: a cut of 15%, which is forgotten by the next burst.

Leaving out every largest step was too much. Delays are read in steps of 5 ms, so near the network's rate a real queue's whole growth is one
step. With healthy lines its longest went from 38-48 ms to 37-63, and an existing test caught that. It is now 37-47.

**Still open.** With 5 lines in 6 late by anything from 30 to 330 ms, a chance run has many small steps, and 14 bursts of 800 were slowed
(13 before). The cap of 500 ms on a paced burst bounds the harm.
