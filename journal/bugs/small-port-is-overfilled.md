# A small port is overfilled, and its viewers skip with no fault

**Found by** a tester of crowded relays.

**Partly open.** All of this is without `egress`.

| How it showed | Cause | Fix | Test, in `internal/core/room` |
|---|---|---|---|
| 900 thin viewers on 15 Mbit/s skipped thousands of groups | No rate under 20 Mbit/s was believed | The floor is 5 Mbit/s | `TestAPortOfFifteenMegabitsIsBelieved` |
| With that floor, one run in three still skipped 910 groups | The first figure for that port is up to 21 Mbit/s, probably for the burst that a token bucket lets through | Newcomers count on less of a rate under 40 Mbit/s, down to 60% at 24 | `TestASmallPortThatIsOverratedByHalfIsNotOverfilled` |
| Whole groups made 100 Mbit/s pass for 235, and all 35 viewers skipped | A probe behind one whole group needs 240 to 300 Mbit/s, and one behind none needs nothing. The first figure was the top of that gap, and at that pace all probes failed alike. | Within a gap the first figure is the rate at which blocked writes have been finishing | `TestASmallPortThatStaysFullIsNotOverrated` |

Six runs of the 900 viewers then skipped nothing. One to six of them froze in each.

**Cost.** That port takes 410 to 470 of them, where about 550 fit. A few viewers who share one poor line can make a relay take its port for as little as 5 Mbit/s, until [that rises again](low-port-rate-stays-low.md).

**Still open: tried and failed.** A crowd that comes within a second or two is in before a port of 100 Mbit/s or less has shown, and everybody loses groups [until the excess is turned out](overfilled-port-never-recovers.md). `TestASuddenCrowdDoesNotOverfillASmallPort` shows it, and is marked as expected to fail.
Setting `egress` avoids it.

A crowd that takes 13 s can also overfill a token bucket of 20 or 30 Mbit/s, since its burst hides the queue from probes. With 200 viewers of 128 kbit/s on 20 Mbit/s, the relay paced at up to four times that rate,
and four drills of six breached P2 or more, with up to 1,007 groups skipped. Before [small groups went ahead](small-groups-fill-half-a-port.md) all six did, with up to 1,075. With `egress` it held.
`TestASteadyCrowdDoesNotOverfillASmallPortThatLetsBurstsThrough` is marked as expected to fail, and its port holds without the burst.

A lower start for the slow start was tried, with 60 viewers of 3 Mbit/s asking within 1 s, and six seeds each. So small a port gives too few probes to tell within a step, and every cold relay's crowd would wait 1 to 2 s longer.

| Slow start from | Admitted where 5 fit: library, stock | Where 16 fit | Where 33 fit |
|---|---|---|---|
| 100 Mbit/s, as it is | 35-41, 60 | 35-41, 60 | 35-41, 60 |
| 20 Mbit/s | 15-18, 49-56 | 15-18, 50-56 | 23-25, 25-28 |
| 5 Mbit/s | 13-19, 51-55 | 11-12, 26-40 | 24-25, 25 |

A start from 10 Mbit/s was also tried with more evidence: a first figure from the time that the crowd's first groups took, while their probes were late, and a higher start once one group had been quick.
In simulation no crowd then overfilled 30 to 100 Mbit/s, and 500 seeds passed. Of seven drills on a token bucket, one held. There only half of the probes of a full port were late, and none behind lines of 40 ms.
It also put joins on a large port off by up to 5.6 s, so it was not kept. The time of those first groups did give the port, 43 to 46 for 50 Mbit/s. What is missing is a way to tell that from slow lines.

A gate that needs no probes was tried in simulation only. Between 10 and 100 Mbit/s, newcomers waited while the load was over three quarters of the best rate at which any 12 Mbit of writes had been acknowledged.
Both marked tests then passed, and no other test of the Room failed. But it refused viewers on a large port, where slow lines give the same rate. With 60 viewers of 3 Mbit/s, round trips of 40 ms and one seed:

| Port | Lines | Admitted of a crowd within 1 s | Within 13 s |
|---|---|---|---|
| 30 Mbit/s, where 10 fit | 4.5 Mbit/s or more | 8 | 6 to 8 |
| 10 Gbit/s | 6 Mbit/s or more | 60, up to 1 s later | 60 |
| 10 Gbit/s | 4.5 Mbit/s | 60, up to 1.5 s later | **20** |

A few viewers whose lines are too slow to play would close such a relay too. It lacks a way to try one more viewer without overfilling a real port, and the relay does not yet time the acknowledgement of every write.

That gate was then built into the relay, with steps to try more viewers, and not kept. Every 50 ms it read what each connection had had acknowledged. From a load of 5 to 100 Mbit/s, newcomers came in as far as the best total rate carried them.
Beyond that the load could grow by 60% in 400 ms if it took most viewers to reach that rate, and otherwise by a quarter in 2.2 s. If twice as many busy connections delivered no more, the rate was taken for the port's.
In simulation both marked tests passed, and a large port admitted all 60 viewers on lines down to 1 Mbit/s. These drills had 19 to 60 viewers of 3 Mbit/s on a token bucket, on a busy machine. Each is one run unless it says otherwise:

| Port | Viewers, within 1 s unless a time is given | Without the gate | With it |
|---|---|---|---|
| 50 Mbit/s | Library on TLS; on QUIC; stock | 72, 66 and 68 groups skipped | Held, with 12, 13 and 8 admitted |
| 20 and 100 Mbit/s | Library | Not run | Held, with 4 and 25 admitted |
| 30 Mbit/s | Lines of 20 Mbit/s and 40 ms | 30 skipped | One of three held. One admitted 11 and skipped 47, and one left newcomers waiting too long between refusals. |
| 10 Gbit/s | Lines of 4.5 Mbit/s | Held; joins took up to 2.8 s | Held; up to 5.0 s |
| 10 Gbit/s | The same on QUIC | Held | **2 refusals**, since the wait had used up the patience of the slow start |
| 10 Gbit/s | Lines of 4.1 Mbit/s, staggered channels | Two of two held | **4 and 6 skipped**. Those looked at were first groups of viewers who had waited. |
| 10 Gbit/s | Stock, on lines of 6.3 Mbit/s | Held | **15 skipped** in one of two |
| 10 Gbit/s | One line of 30 Mbit/s, then eight of 0.5, and from 6 s later ten of 30 | Held | **Nine of the ten did not play** in the 10 s that were left |

So the delivered rate finds a token bucket well: 47.5 Mbit/s of payload for 50, within 150 ms on TCP with no round trip to speak of. But totals cannot tell a port from one fast line beside several that carry little: there too, many deliver no more than one.
That takes evidence that single connections slow down as others join, which was not tried. And with a round trip of 40 ms a fast line looks slow for its first second, so steps that are quick enough for slow lines overfill a small port.
On QUIC the library counts only bytes sent and lost, which overrated a full port by half unless the rate was taken over 900 ms.

That evidence now [ends an overfill](overfilled-port-never-recovers.md). It takes 4 s of a full port, so it can't prevent one.
It was also tried, with a lower bar for a busy connection, on a relay that is short of packets and not of bits. Nobody was dismissed there, and viewers kept skipping.

Drops in the machine's own transmit queue were then tried as the evidence, since no viewer's line causes those. After 4 s of them, what arrived stood in for `egress`.
A card that drops silently, as in `TestARushDoesNotOverfillARelayThatIsShortOfPackets`, shows none. On one that counts them, the refusals kept the queue overflowing, so the rate was halved twice more. It served 4 of 60 viewers, and 177 groups in place of 582. That was not kept.
