# The valve: ending an overload that feeds itself

**The problem.** A site whose ports are short of packets stayed dark after an ordinary fault. A viewer with no picture cost five times the packets of one who played,
those packets formed a queue of seconds beyond the relay's device, and the queue kept everybody dark. The relay meanwhile reported most of its room free.

**How it was studied.** A rig of real processes has three edges of 500 viewers, a third on HLS, behind ports of 4,400 packets a second with a queue of 2 s. Playing takes 57% of that.
The virtual world now has the same port (`tunnel: {shared: true}`), collapses in the same way, and was used to count packets by kind. Times are from the fault's end until 99% play.

## The design

`core/valve` decides. In `session/admit`, `deliveries` measures, and `door` and `hush` apply it.

- **One measure.** Up to 200 writes a second are followed until they are acknowledged. A queue that all share delays every client, so one timely answer disproves it. When answers stop,
  clients who lately answered at once are pinged as witnesses. They are collected over time, one a tick, so no crowd's burst crowds them out. That is why an audience that vanishes or holds back its acknowledgements closes nothing.
- **In a jam** handshakes get turns, the newest first. Most SYNs are ignored, but for known peers' and sources'. A refusal is one packet. Sessions that never had a seat get no groups, and after 3 s nor do most of the rest.
- **It opens on proof,** for as long as writes are answered within 130 ms.
- **After a pause** it starts closed, and opens in about half a second if it meets no queue. The relay's first second otherwise put two seconds of packets in the queue, before anything could be measured.
- **A dark viewer is cheap.** In a crowd it gets a sign of life every 3 s, and a request that follows `unavailable` is held for 30 s. That needs nothing of the library.
  The Go library knocks at a relay that was silent, with one packet a second in place of four, and a jammed relay answers no knocks.

## What each step gained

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

## Why it is not yet 10 s

1. An ignored dial is repeated by its kernel, and a player adds another every 1.5 s. That is about 600 SYNs a second at each edge, and when they are let in most have nobody waiting for them.
2. Shaka waits out the gap after it has come back, so the relay's own time without groups counts twice.
3. Without `egress` 333 viewers are no crowd to a library, which then does not back off. The world takes 36 s, and the rig 26.
4. Admission counts no packets, so an edge takes more of a dead neighbour's viewers than its port carries.
