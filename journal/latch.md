# The senders' locks

**Problem.** At [full size](time-at-full-size.md), a neighbour's pause sent each edge thousands of movers. Edges on quiet hosts then sent 2,200 groups a second in place of 15,000, on four of their eight cores, with their pace unchanged. Their own viewers skipped and moved too. Virtual time can't show that, since no lock takes any time there.

**Cause.** A smaller site did the same, and an execution trace of its edge showed why. Every turn takes the queue's lock, and the room's within that. Thousands of handshakes and requests take them too.
Once a waiter is a millisecond old, Go's mutex hands over the core as it is unlocked. So a sender that left the inner lock went to the back of the run queue, behind the handshakes, and still held the outer one. In 3 s, senders had waited 4.8 s for a core from within `take`, and 1,545 s in all for locks.

**Choice.** Both are now latches, which spin for about 20 µs, go to whoever is running, and never yield. The crowd still queues on an ordinary mutex first, so it is served in order, and a sender competes with one of it.

| Option | Verdict |
|---|---|
| Make admission cheaper. This was the first guess at the cause. | Each admission counted its whole class anew, so every table was redone. Not doing so gives 48 µs in place of 84, and is kept. It is not the cure: the control below has it. |
| One lock for both | Not built. It has no nesting, but an admission would then hold up every alarm, and a track's 10,000 turns every admission. |
| Answer handshakes from a snapshot | Not built. It shortens the crowd's queue, but requests still need the lock. |

## Runs

`scenarios/scale/rush.yaml` on 21 machines of 8 cores, one run each. The hosts changed from run to run, and were worst in the control, so the totals overstate the gain.

| | Mutexes | Latches |
|---|---|---|
| Hosts that withheld over a quarter | 2 of 8 throughout | 1, at times |
| A survivor's groups in the worst 2 s after the pause, as a share of its viewers | 46 to 92% | 79 to 95% |
| Groups skipped; freezes | 143,951; about 30,000 | 167; 115 |

In a harder run with latches two more edges paused, and one or two hosts withheld 30 to 55%. At that pause the survivors kept sending 28,000 groups or more in 2 s where their hosts were sound, but 213,000 groups were skipped. Nine tenths of those were of viewers who stayed at the paused relays.

No test shows the harm of a mutex, since that needs a crowd on real cores. The latch's own test shows that it keeps the core, and `TestTheLocksOfEveryTurnAreLatches` that the senders use it.
