# A full core on QUIC

**Problem.** Admission stopped at 45% of a core on QUIC. At 60%, viewers had frozen when every source died. The guess was that a connection sends after its turn, where no deadline orders it.

## Order

A write sends one burst, and the pace releases the rest. Those bursts are now in a queue of their own, and a write first sends all that are due. So what began earlier, by the turns' deadlines, ends first.
A write with one burst left no longer parks its goroutine. QUIC's own queue of turns and its brake (`Pack`) are gone. Its surcharge of 35% was removed for the figures below, and [then restored](#runs).

**The guess was mostly wrong.** In the simulator, one full core had 30 channels, 30 viewers at 12 Mbit/s, 80 ms and 1% loss, and the rest at 100 Mbit/s. Every source was killed at a group's end. Nobody froze or skipped in any of these single runs.

| | Admitted | Hit p99, ms |
|---|---|---|
| Before | 198 | 1,115 |
| Now, but writes don't send due bursts first | 229 | 1,240 |
| Now | 243 | 1,260 |

A write that parked had always let the loop run. The new rule is needed because writes no longer park. The hit follows the amount of work, as [on TLS](full-core.md).

## Where a group's microseconds go

These are for one viewer's 780 KB, by `perf`, in `bench/fanout --subjects quic-ahead --viewers 200 --channels 5`. Each is the mean of two runs on a machine so busy that the cipher took twice its best time.
The floors are for an idle core, from a bare loop. A group is 550 packets, and draws 74 acknowledgements.

| Part | Floor | Before | Now |
|---|---|---|---|
| Sealing | 173, with the next | 326 | 338 |
| Header protection | | 19 | 15 |
| The copy behind each frame's header | 19 | 47 | 50 |
| The kernel's sends: zeroing pages; the rest; the receiver's half | 60 in all | 81; 93; 65 | 80; 82; 62 |
| Bookkeeping for sends | | 92 | 78 |
| Acknowledgements: the kernel; opening; bookkeeping | Not measured | 69; 28; 143 | 76; 21; 114 |
| Timers | | 19 | 12 |
| Garbage | | 51 | 30 |
| Turns | | 75 | 65 |
| Go's scheduler, on a core that is a sixth busy | | 213 | 249 |
| The channels, and the rest | | 281 | 284 |

Sealing and system calls are now two thirds of QUIC's own work. Chromium's acknowledgements can't be made fewer, and the standard library seals only bytes that lie together.

## Changes

| Change | Its gain alone |
|---|---|
| Bursts last 20 ms, not 5, up to one system call. | In `bbr`'s model, bursts of 30 KB for 15 at 12 Mbit/s, and 62 for 16 at 25. **Behind a queue of 3 ms, at 50 Mbit/s and 80 ms, the worst group takes 503 ms, and took 322.** With a queue of 100 ms nothing is slower. |
| The pacer's slack is not a system call of its own. | A batch of 123 KB had taken three calls in a trace. Not measured alone. |
| A sender that is late for want of a core keeps its rate. | Not measured alone |
| Bursts regrow faster after heavy loss. | 24 KB after 30 s, for 9. Up to 0.4% more loss behind short queues. |
| A write's frames are one list. | A thin group's 60 frames had taken 3% of its cost. |
| A join's goroutines are used again; a secret's keys share one HMAC. | Growing stacks had taken 7% of a join. Keys take 10 µs, for 16. |
| On a private network with jumbo frames, the Go library takes six packets in a datagram. | A thin group is one datagram, for four. **Nobody on the internet gains**, and loopback is left out so that benchmarks don't. A spare's packets are unchanged. |

| Tried, and not kept | Why |
|---|---|
| Fetching a batch's connections into the cache before their acknowledgements | Their bookkeeping went from 114 µs to 114, and from 5.7 to 5.8 for thin groups. |
| Napping at once if the last 2 ms were busy | The scheduler's share did not fall. |
| A pacer that spends only whole bursts | Two tests of congestion control failed, and it gained only what the slack's rule does. |
| Bursts of 20 ms from the first round | A path that marked every packet was hardly slowed. |

## Runs

Each is in turn on a 32-core virtual machine, by `bench/capacity 1 TRANSPORT 1500 60`. "Waited" is the seconds for which all its cores waited for their host in a run of 82.

| Build | Waited | QUIC | WebTransport | Harm |
|---|---|---|---|---|
| Just before | 15, 2, 0 | 526, 577, 664 | | None; hit p99 665-750 ms |
| With these changes | 12, 2, 1 | 888, 1,078, 963 | | None; hit p99 1,075-1,325 ms |
| c47ae07b | 87, 257, 587 | 415, 383, 268 | 411, 382, 269 | 2 froze in the last |
| With these changes | 147, 192, 1,230 | 706, 730, void | 693, 659, void | **16 groups skipped in the first. In the second, P2 was breached 190 and 13 times, and 35 and 36 froze. The third collapsed.** |
| c47ae07b | 314, 181, 1 | 385, 420, 553 | 387, 433, 574 | None |
| With [the cure of that harm on TLS](full-core.md) too | 495, 77, 18 | 604, 767, 848 | 604, 781, 844 | **Three of six breached P2, 18 to 87 times, and 32 to 54 froze. Two of those were on the quietest host.** |

**So 60% does not hold, and the surcharge is back.** The harm was at a source's crash, and was [traced later](roofline-admission.md). Capacity was not measured again with the surcharge.

Beside the first two, a busy core served 1,111-1,245 viewers of 20 channels at 100 Mbit/s, against 1,045-1,230. On WebTransport at 25 Mbit/s it served 966-1,264, against 1,032 and two runs that lacked groups.

## Joins: missed

Beside the third and fourth rows, a join took 1,050 and 1,123 µs on QUIC, against c47ae07b's 1,275 and 1,324. On WebTransport it took 1,175 and 1,230, against 1,430 and 1,491. In the void run it took 1,423 and 2,042, against 1,417 and 1,795. The aim was 500.

On WebTransport the curves take about a fifth: a key, an agreement, a signature and the token's check. The rest of `crypto/tls` has an eighth, the socket's loop 17%, and allocation 8%. Nothing else has over 7%, so no single change halves it.
