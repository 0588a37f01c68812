# A relay that is short of CPU

## The problem

On real machines, a relay of 25,000 thin viewers that lost part of its cores for a second or two fell to a tenth of its useful output, and stayed there with every core busy.

It was reproduced on one machine, which others shared: 12,000 viewers of 400 channels of 20 kbit/s, 36% on QUIC, with no other relay to move to. The edge had four cores and needed 0.7 of one.
Its threads were put on one core with three spinning processes for 2 s, and later with one for 14 s. Merely halving its cores would have left it plenty.

## Two causes

**Signs of life.** Each viewer's timer started a goroutine, which wrote a packet that cost as much as the group. In a profile they took 26% of the CPU, before QUIC's share, and the groups 7%.
Every send went to the back of the run queue first, and so did the links and the engine, which made more groups late.

**A convoy on the meter's lock.** A viewer that hears nothing asks whether the relay lives. Each question booked itself under the lock, and an execution trace showed 2,000 s of waiting there in 7 s.
A send took that lock four times, each at the back of the queue, and once while it held the scheduler's. The answers renewed no promise, so the viewers asked again. That kept the relay down after it had its cores back.

## What was tried

Each row adds to the one before.

| Build | Groups a second in the long shortage, of 6,000 | Groups skipped in the run |
|---|---|---|
| Before | 160 at the worst | 86,540 |
| Timers are one heap that the runners serve, and runners work in stints. A viewer whose thin group waits gets no sign. | 2,557 at the worst, with joins unfinished | 36,514 |
| In place of that last rule, signs queue, and get an eighth of what the groups cost. Two runs. | 5,929; 466 | 14,047; 131,763 |
| Sends go ahead at both locks, and an answer waits for the sign or the group that is owed | 5,234, made up in the next period | 0 |

A stint is three times as long as the runner waited for its core, up to 10 ms. Before, a runner only stopped yielding. By the runtime's rules that can do little: it readies its successor, and waking a QUIC connection then pushes that to the back of the queue.

With six spinning processes the last build had a tenth of a core, which is less than its links and engine need. It delivered almost nothing for those 14 s, lost its sessions, and had everybody back 5 s after.

## Wrong guess

That the signs were all of it. One run without them was clean in the long shortage, and the next collapsed for 26 s. A CPU profile showed only that answers were dear; it took the trace to show that the sends were blocked.

## What a thin group costs on TLS

6,000 viewers of 20 channels on 2 cores, on a busy machine. The figures are the whole process's, for each group sent.

| Build | CPU, µs | Garbage, bytes |
|---|---|---|
| Before | 66, 65, 71, 66 | 809, 782, 822, 940 |
| With the above, no stream for a group that is one write, and a reading of the socket's backlog only every 64 KB | 58 | 406 |
| And with the check below | 63, 65, 68 | 365, 700, 383 |

In the second row's profile the send is 34 µs: 17 for the system call, 4 for TLS, 2 to read the round trip, and the rest spread thin. It no longer shows among the main allocations.
The others are the links and the engine (about 7 µs), the runtime's scheduler (5), and questions for the clock (5).

## A group's end that TCP delivers late

In a region whose ports overflowed, TCP delivered groups 12 to 50 s old: their ends had been written in time, and its waits double.
A relay now looks at each connection when a group's budget runs out, and aborts it if those bytes are unacknowledged after two timeouts. That takes a timer and a system call for each group, which is most of what was gained above.

`TCP_USER_TIMEOUT` would be free, but it also ends a viewer that has only stopped reading. It was not tried.

With all of 2,000 viewers' packets dropped for 8 s, their seats were free after 7 s, where before none was. Neither build breached P3 there, so the late groups themselves were not reproduced.
An end that has had fewer than two timeouts by then can still be late.
