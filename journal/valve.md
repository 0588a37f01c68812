# The valve: ending an overload that feeds itself

**The problem.** A site whose ports are short of packets stayed dark after an ordinary fault. A viewer with no picture cost five times the packets of one who played,
those packets formed a queue of seconds beyond the relay's device, and the queue kept everybody dark. The relay meanwhile reported most of its room free.

**How it was studied.** A rig of real processes has three edges of 500 viewers, a third on HLS, behind ports of 4,400 packets a second with a queue of 2 s. Playing takes 57% of that.
The virtual world now has the same port (`tunnel: {shared: true}`), collapses in the same way, and was used to count packets by kind. Times are from the fault's end until 99% play.

## The design

`core/valve` decides. In `session/admit`, `deliveries` measures, and `door` and `hush` apply it.

- **One measure.** Up to 200 writes a second are followed until they are acknowledged. A queue that all share delays every client, so one timely answer disproves it. When answers stop,
  clients who lately answered at once are pinged as witnesses. That is why an audience that vanishes or holds back its acknowledgements closes nothing.
- **It has three levels.** At 50 ms a queue is *forming*, and the brake slows groups, so that links need not wait. At 130 ms it *stands*: a rush of handshakes gets turns, and the port's packets are counted. At 400 ms it is a *jam*.
- **In a jam** handshakes get turns, the newest first. Most SYNs are ignored, but for known peers' and sources'. A refusal is one packet. Sessions that never had a seat get no groups, and after 3 s nor do most of the rest.
- **It opens a step for each proof** that the last left no jam. A short queue halves the step, and does not stop it, since a library that is left out costs more than one that plays.
- **After a pause it is mute until its links bring a group,** for 2.5 s at most, or 5 s behind a queue. QUIC acknowledges each connection's backlog once, and drops strangers'. The links need a dozen round trips, and used to make them through the crowd's queue.
- **A relay that has just started** closes its door when a rush of viewers say that they were watching.
- **Packets are admitted like bits.** While a queue stands the port carries all that it can, so the machine's count is then its limit, and the count in quiet times is what viewers cost (`room/packets.go`).
  For two minutes movers may fill 85% of that, or 68% within 10 s of a jam, or a tenth more than has been carried in quiet. Steered players beyond that leave at once. Without `egress` the limit also paces the bursts.
  This replaced three guesses: the brake's own probes, `deafness` and `overflows`.
- **A dark viewer is cheap.** In a crowd it gets a sign of life every 3 s, and a request that follows `unavailable` is held for 30 s. That needs nothing of the library.
  A library is also told how large the crowd is, even if it came before the rest. It then waits out an outage at one relay, keeps a silent connection for as long as a dial would take, and spaces its dials at a dead site. The Go library knocks first, with one packet.
- **Time that a host withholds** counts against a relay only once a queue forms, packets drop or a burst is late.

[HLS players' seats](hls-seats.md) and [who gives way](who-gives-way.md) have their own entries.

## Where it stands

Seconds until 99% play, on the real rig. Most are one run, on a busy machine.

| Trigger | At first | First valve | Now | Now, without `egress` |
|---|---|---|---|---|
| Pause, libraries | Never | 10 to 14 | 4 | 6 |
| The same, with the libraries of 2bde6d45 | Never | | 8 | |
| Pause, a third on HLS | Never | 22 to 28 | 10 | 10 |
| The same, with the libraries and presets of 2bde6d45 | Never | | 8 | |
| Outage of 14 s, libraries; mixed | Never | 10, mixed | 4; 10 | |
| All edges restart, libraries; mixed | Never | | 10; 16 | 12, libraries |
| One edge of three is down, at 4,000 packets | Never | Not cured | 15, 25, 29 and 33 | |

On four real edges of 8 cores, with 80,000 viewers, a pause now takes [8 to 16 s](site-on-real-machines.md), by the machines, where 2bde6d45 takes 36 s or more.

## What each step of the first valve gained

One run each, after a pause of 6 s, and in order. Runs differ by about 4 s.

| Step | World: mixed | World: libraries alone | Real: mixed |
|---|---|---|---|
| Before | Never | Never | Never |
| Turns for handshakes, and silence for the unserved | Never | 22 s | |
| Refusals by a reset; a crowd's QUIC sessions are kept through the pause | Never | 18 s | 30 s |
| SYNs ignored in a jam, and one refusal for each hello | 30 s | 16 s | 30 s |
| Rare signs, and held requests | 24-26 s | 14 s | 28 s |
| A sign every 3 s in place of silence | 22 s | 10 s | 26 s |
| No more hellos wait than two seconds' turns; knocks | 18-20 s | 10 s | 24 s |

An outage of 14 s went from never to 18 s with the valve alone, and to 10 s in the world once dark viewers were cheap. The world then takes 10 s with no limit on packets too.

## What failed

- **A first trial closed when most writes were late.** An audience that vanished closed it, and a crowd could. It took 30 to 32 s.
- **Silence for those who are left out.** Libraries gave their connections up and dialled again, which cost more than a sign.
- **Calling a write late after 900 ms,** and not 400: 24 s against 16, and an edge's restart never recovered.
- **Cutting the seated gently,** by 2% a tick: 29 s after an edge's restart, against 25. Cutting them after 1 s skipped groups at healthy relays, in an inrush that would have passed.
- **Opening when no write is late.** In a deep jam there are no sessions left to write to, so it opened, and the jam stayed.
- **Leaving out connections whose least round trip is long.** One that is made during a jam has no other.
- **Pinging witnesses throughout a queue** took a twentieth of a full port, and kept about 150 movers out for 4 s.
- **Telling libraries of a larger crowd by the port's rate as found** gained nothing.
- **Stepping only with no queue at all** stuck at a low share, where the dark kept a short one standing.
- **Holding a restarted relay mute,** as after a pause, gained nothing. Keeping libraries away from it at once harmed a lone relay's restart.
- **A floor for the brake at the viewers' need** harmed a slow host that drops nothing. With no floor, the brake itself starved a full port's viewers into a collapse. It now goes below for 300 ms, or while the host is slow or drops.
- **Ignoring withheld time altogether:** 323 breaches of P2 at a host that loses 68% in 12 s.
- **A pace from the load alone** stalled the handshakes of a relay that was nearly empty.

## Why it is not yet 10 s

**An edge's death that overfills the others.** In the rig the survivors would need 95% of their packets, and they know no limit until the movers are in. TCP's needless repeats then add a tenth, and the jam runs its course.

| Tried, in the world | Seconds, by seed |
|---|---|
| Movers fill 85% | over 22, 20, over 22, 20 |
| 75%, and players beyond it leave | over 22, 22, over 22, 18 |
| 68%, likewise | 22, 18, 20, 16 |
| And the cost of a viewer is not measured for 10 s after a queue (kept, for after a jam) | 18, 18, 20, 16, over 22, over 22 |
| And the seated are not cut while the queue is under 0.7 s | 18, 18, 22, 16, over 22, over 22 |

Libraries that are left out there dial the neighbours, who are as full, and the players' return is then bound by open files. A limit that is known before the first queue would prevent it.

**Links still wait behind a crowd** for up to about 180 ms when a port slows suddenly, so a far edge can leave a healthy source: 7, 3, 0 and 2 of 30, the first without the brake at 50 ms.

**Restarts, and players without `egress`,** are bound by handshakes: each player needs one or two, and the door finds their rate from a slow start.

**The marks about crowds stay on.** Counting packets was the attempt for all of them.

| Test | Why it did not cure it |
|---|---|
| `TestARushDoesNotOverfillARelayThatIsShortOfPackets` | 60 viewers are no crowd, so no queue is measured, and drops come after they are in. |
| `TestHalfASitesPauseLeavesTheOtherHalfPlaying`, `TestACrowdWithoutSparesMovesInTime`, `TestRecoveryFromOverload` | The harm is done in the first seconds, before a limit is known. The first had 179 and 212 breaches of P2 in two builds, so its bound stays at 200. |
| `TestTwiceWhatFitsDoesNotDarkenASite`, `TestASiteThatIsCutOffMovesToTheOthers` | They pass at the first seed, as they sometimes did before. |
| `TestAFullRelayPacesItsRefusalsOfOtherClients`, `TestARelayThatIsOutOfFilesTellsEveryStockViewerSo` | Not changed: `overloaded` takes a handshake, and so a file. |
