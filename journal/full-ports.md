# Real bitrates, full ports and real lines together

The full-size drill has small groups. The question for separate machines: does a site of three keep its promises with 3 Mbit/s channels, when a relay's death leaves the other ports 70% full and lines have up to 80 ms and 1% loss?
The scenario is `scenarios/scale/full-ports.yaml`.

## On 11 real machines, at a710b8a2

Every promise held in both runs, but one of them harmed three viewers. They had an MTU of 1,500, ports capped at 500 Mbit/s, `--egress 500Mbit`, BBR, and 234 viewers behind the scenario's three lines.
The machines were not chosen, and the relays' hosts withheld up to 60% of their cores.

| Run | Groups skipped | Freezes | Missed targets |
|---|---|---|---|
| First | 2, on WebSocket, at a source's stall and at the death of all | 1, on TLS, 20 ms past its margin at a relay's pause | Six hits, and joins |
| Second | 0 | 0 | The hit at the death of all sources (515 ms at p99), and joins |

All three harmed viewers were on TCP at 80 ms and 1% loss. Joins took 440 ms typically, and 1.7 to 1.8 s for the slowest 1%.

## On 11 real machines, before one queue

One run, of a build just before 2c83cf3d, had an MTU of 1,500, ports capped at 500 Mbit/s and 234 viewers.

| Fault | Groups skipped | Freezes |
|---|---|---|
| One source crashes | 0 | 0 |
| A relay crashes | 0 | 1 |
| One source stalls | 0 | 1 |
| Every active source dies | 8 | 8 |
| A relay pauses | 26 | 26 |

In all, 28 viewers froze and 33 skipped, with 19 breaches of P2.

## Rehearsals

One run a row. P1 held in all.

| Where | Ports, viewers | Groups skipped | Viewers who froze | Outcome |
|---|---|---|---|---|
| Real processes, nothing shaped | 200 Mbit/s as `egress`, 93 | 0 | 0 | Held |
| Real processes, ports and lines | 200, 93 | 29 | 18 | P2 breached after the stall, the death of all sources, and the pause |
| The world | 500, 234 | 29 | 37 | P2 breached after the pause |
| Real processes, ports and lines | 500, 234 | 452 | 42 | The drill was the limit |

In the second and third rows one source's crash harmed nobody, and the relay's crash froze 1 or 2 viewers, with no skip. [The rest is open](bugs/full-ports-on-lossy-lines-skip.md).

## One machine can't carry the full scenario

In the fourth row 65 of the dead relay's 79 viewers were refused, some for half a minute. A repeat showed a survivor's estimate of its port falling from 475 to 287 Mbit/s before any fault.

The first guess was that lossy lines had fooled it. But the estimate fell to 242 with no loss at all. It stayed right for one relay alone at 500, and for three at 200 until the crash.
All lines pass one forwarder in the drill, which therefore seems to carry under 900 Mbit/s, and the relays had found their shares of that.
