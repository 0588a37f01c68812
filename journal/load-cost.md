# What a viewer costs the load

**Problem.** The run at [full size](time-at-full-size.md) was void twice because machines of its load stalled. A viewer's group cost them 480 µs with the tunnel, and no function had much of that.

## Where it goes

A group wakes about seven goroutines, and each finds its memory cold. Work that a profile files under the scheduler was the largest part: a third of all with four threads.

| Cause | Share | Cure |
|---|---|---|
| Each woken goroutine also wakes an idle thread, which finds nothing | 26% | One thread a process, and a process for each core |
| The runtime scans all of its timers whenever a short one has been reset | 10% | Viewers who share `Sockets` share timers, 5 ms apart |
| Each group and notice grows a new stack | 7% | They share goroutines too |
| A player was woken when its group came, and again when that was due | 2% | Only the second |
| A dial that had been given up still made its socket and its hello | Only in a stall | It doesn't |

The first is from whole runs, and the others are from `perf` with one thread.

## Timers that overtake the network

When Go's run queue is never empty, what the network brings waits in a second queue, which gets one turn in 61. A timer's goroutine goes to the first. So in a process that is behind, viewers
found their relays silent while the word lay in their sockets. They asked, dialled and looked again, all on timers, and that work alone filled the core. Shared timers now take their turn at the end of the second queue.
