# What a viewer costs the load

**Problem.** The run at [full size](time-at-full-size.md) was void twice because machines of its load stalled. A viewer's group cost them 480 µs with the tunnel, and no function had much of that.

**The aim of half was missed.** A process spends about a third less, but half of a real machine's time is the kernel's, and a region's run still took about 450 µs in all. What made the load ride out a stall was the order of its work.

## Where it goes

A group wakes about seven goroutines, and each finds its memory cold. These are µs for a group, on loopback. The processes of a column ran side by side in one drill, with 1,100 to 1,360 viewers each, on a machine that was far overloaded.

| | Run 1 | Run 2 | Run 3 | Run 4 |
|---|---|---|---|---|
| Before, with 4 threads in run 1 and 8 in the rest | 347 | 237 | 267 | 277 |
| Before, with one | 256 | 264* | 426* | 373* |
| Now, with 4 | 281 | | | |
| **Now, with one** | 218 | 156 | 180 | 170 |
| That, without shared goroutines | | 192 | 192 | 190 |
| That, without shared timers | | 247* | 322* | 351* |

\* These fell behind, and their viewers dialled. So one thread is a gain only with the timers below. With a thread for each core a process also took more of that machine, which would not help on its own.

| Cause | Its share | Cure |
|---|---|---|
| Each woken goroutine also wakes an idle thread, which finds nothing | 22 to 26%, in run 1 | One thread a process, and a process for each core |
| The runtime scans all of its timers whenever a short one has been reset | 10% in a profile, and now 6% | Viewers who share `Sockets` share timers, 5 ms apart. quic-go's own remain. |
| Each group and notice grows a new stack | 6 to 19% | They share goroutines too |
| A player was woken when its group came, and again when that was due | 2% in a profile, and now under 1.5 | Only the second |
| A lock for each frame | No gain showed | One for each read, which also gives early frames in batches |

| Tried, and not kept | Result |
|---|---|
| Sleeping 4 ms whenever idle, so that packets are read together | 210 for 218, in one run, and every viewer would be that much late |
| Sharing the timers that end a stay | 163, 197 and 168, against the fourth row |
| 32 sockets for QUIC, not 512 | 174, 180 and 168 |

What is left has no large part. The library's own work is 32%, quic-go's with its system calls 27%, the scheduler 21%, TLS 9%, and the drill's check of every byte, on the wire and again at delivery, 6%. `KeepBytes` would spare that check, so drills do without it.
A real machine receives 1.4 packets a group and sends 1.5. The excess is mostly questions for the clock, which also keep spares alive.

## Timers that overtake the network

While Go's run queue is never empty, what the network brings waits in a second queue, which gets one turn in 61. A timer's goroutine goes to the first. So in a process that was behind, viewers
found their relays silent while the word lay in their sockets. They asked, dialled and looked again, all on timers, and that work alone filled the core.

Shared timers now take their turn at the end of the second queue. That is also truer, since a real viewer has read what has come before its timer fires. A dial that is given up at the [brake](stalled-load.md) no longer makes its socket and its hello.
With those two, a process that ran 22% of the time under `perf` skipped 1,614 groups and made 105 dials, for 11,460 and 6,142, in one run each. What was left began with a collection, it seemed, so a process that has lately been held up now puts that off. That was not measured alone.

`bench/stalled-load 25` gives 1,340 viewers one core, and then a quarter of it for 20 s. Both builds had one thread, and took turns.

| | Before | Now |
|---|---|---|
| A group before the stall, µs | 254, 263, 271 | 233, 234, 226 |
| Groups skipped | 12,098; 12,044; 12,084 | 0, 0, 0 |
| Freezes | 109, 143, 121 | 1, 0, 0 |
| Dials | 7,096; 7,930; 8,461 | 4, 0, 0 |

In the region's next run most machines of the load lost 60 to 75% of their cores at some time, with 1,040 viewers a core. 1.2% of the viewers' time was set aside. Nearly all of the harm in it was on two machines.

**A blind spot remains.** The load's pulse is a timer too, so it can be on time while readers wait. In the run with 1,614 skips, the judge counted 1,084 against the mesh. That errs towards failing a run, and was left.
