# A small port that a crowd has overfilled stays dark for everybody

All of this is without `egress`.

**How it showed.** 60 viewers of 3 Mbit/s came within a second to a port of 50 Mbit/s, where two were watching. In the 35 s that followed, eight groups got through in all, and no rate was found.

**Found by** a tester who read the fix for [small ports](small-port-is-overfilled.md).

**Cause.** Blocked viewers make too few probes to show the port. Every newcomer had a seat, and nobody was ever turned out.

**Fix.** While groups are being lost, the relay reads what has reached each viewer, five times a second. Connections that share a limit gain only what others lose, so the variance of their sum is far below the sum of their variances (`egress/sharing.go`).
That tells a port from slow lines within 4 s, withholds nothing, and gives the rate. It stands in for `egress`, and the excess is dismissed (`room/overfilled.go`). A port that has carried more is left alone, and so are viewers who share one public address.

| 40 viewers of 1 Mbit/s, in virtual time | The sum of the variances, over that of the sum |
|---|---|
| Ports of 10 and 25 Mbit/s: TLS, QUIC, stock, and round trips of 40 ms | 10 to 105 |
| Their own lines of 0.6 or 0.9 Mbit/s, clean or lossy | Under 0.5, in all of 304 readings |

The limit is 7. In five of those eight runs on a port, most of its rate had been wasted for the whole minute. Now each settles in 10 to 30 s.

With real processes, 60 viewers of 3 Mbit/s came within a second to a token bucket of 50 Mbit/s. The ratio was 26 to 75, and the rate was read as 48. These are the groups delivered in each period:

| Viewers | dcde4000, for 40 s: two runs | Now: one run |
|---|---|---|
| TLS | 0 or 1 | 12, from 10 s after the crowd |
| QUIC | 0 to 5 | 10 or more from 4 s, and a steady 12 from 16 s |
| Round trips of 40 ms | 0 or 1 | About 11, from 16 s |

The limit may still be a line that the whole audience shares, so it can't last for ever:

| How it ends | Result |
|---|---|
| At once, after 30 s | The crowd came back, and 8 ports of 12 collapsed again |
| It rises by 5% a period, until groups are lost | Library viewers filled 95% of the port, and stock viewers overfilled it |
| **By 3%, until queues drain at the old rate** | The few who got in meanwhile are dismissed again |

**Tests.** `TestAPortThatACrowdHasOverwhelmedServesSomeOfItAgain` and `TestSlowLinesOfTheirOwnAreNotTakenForAnOverfilledPort`, in `internal/check/world`, and those in `room/overfilled_test.go`. The first used to run on made-up connections, whose rates were set once a group, and which counted no bytes.

**Cost.** The newest viewers are turned out. A limit that was wrong lasts a minute, and then takes a minute to double.
Viewers are also turned out if the network is slow only for their first 14 s. The older tests that forbid that count no bytes, and so still pass. `TestASharedLineWhoseBytesAreCountedHarmsNobodyElse`, in `internal/session/admit`, counts them, and has that case marked.
A connection that has been through the collapse can stay slow. In one run of fifteen, two viewers on lines of 40 ms were still dark after 30 s.

## Earlier attempts

**The first fix.** If most viewers keep losing groups, under twice any load that has been carried, [a trial](slow-lines-are-taken-for-a-full-port.md) finds how many the port carries. Recent viewers who keep losing groups are ended with `overloaded`
until the rest fit (`room/collapse.go`). In five drills at 50 and 100 Mbit/s, on TLS and QUIC and with stock viewers, 11 to 30 viewers then played on, from 8 to 18 s after the crowd came.

**What failed.** Counting a joiner's first lost group made 40 viewers on lossy lines pass for a collapse of 1 Gbit/s. And those who were turned out came back as movers, who were allowed four times an untested rate.

**What was left.** The guess is rough, so the port may stay too full for a failover, or even without one. From 28 to 42 s after that crowd came, 31 to 49% of the groups were still skipped in four drills on QUIC,
and 0 to 11% in four on TLS. Without [the second condition on a trial](passing-outage-turns-viewers-out.md) it was 19 to 71% and 2 to 49%. The machine was busy. Behind lines of 40 ms no probe was late, trials raised the rate again, and the collapse repeated every 6 to 10 s.

[The trial was removed](../one-measure.md), since it withheld groups from admitted viewers. `hitless init` now writes `egress`, and `hitless check` warns without it.

**Tried since,** in [a patch](../overfilled-port.patch): after 22 s in which nobody has had a group, keep a third of the load, and let it grow back. That passes the marked test, but fails the one for newcomers beside a shared line.
In the world it took one dark port of three to nine steady viewers. In the others, and in real drills, a stray group got through now and then, so it never acted. Those drills recovered by themselves, once each: after 60 s on TLS and 6 s on QUIC.
A looser condition would let one office's slow line close a whole relay. It was not kept.

**Tried with [dismissal](../keeping-admission.md).** All that a relay without `egress` had admitted was counted as growth, to be taken back once it did not fit. 60 viewers of 1 Mbit/s came to 20 Mbit/s in virtual time, once each.
On TLS nothing changed: 1,188 groups were skipped. On QUIC it was 168 against 217, or 340 if any rate that was found could dismiss viewers. Neither was kept.
Letting viewers who keep losing groups back off was not built, since a line that heals must play at once.

## Too many came back

With round trips of 40 ms, the relay kept 12 viewers on a port for 9, and two or three went on skipping. That showed in 6 seeds of 8, and once with no round trip.
The excess had lost its seats for want of groups before any was dismissed, so it came back as movers, who may fill 97% of a port. Measuring the limit now counts as a dismissal, and ten seeds of every case settle.

## A shared line closed the relay

An independent reading of the tests found that a branch office's line, with private addresses, kept everybody else out for as long as its excess kept asking.
If those who share a limit are on a few networks (a /24 or a /48), a viewer from any other now brings its own share of the port, up to 100 Mbit/s in all (`admit/sharers.go`). If such viewers play for three periods, and the load is a quarter over the limit, the limit is dropped.
If they share it too, it is measured again, with their networks. So a real port whose audience was one LAN can be overfilled a second time, by a crowd from elsewhere.

**No fix is possible** for a network that is slow only while the audience joins. Until it recovers, every byte and loss is that of a small port, where the excess must go or nobody plays. Any wait before the dismissal only moves the length of the spell that fails.
