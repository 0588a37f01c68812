# A relay that is half alive

## The problem

At [full size](full-size.md) two hosts took half of a relay's cores within seconds, and thousands skipped. A relay that pauses outright harms almost nobody.

- **The port went with the cores.** At first the relay used under 3 of them, but its bursts fell from 950 Mbit/s to under 500, and its transmit queue overflowed.
- **The site raised no alarm**, since it still heard the relay. Viewers left at their own deadline, which is too late for the group.
- **The hand-over** waited for a reading every 2 s, took at most 8% a second, and needed packets from the port that was short of them.

## What was built

While a turn waits, a relay sends all that it can. So a wait of 0.5 s shows its present speed. If bursts would take 1.35 s at that speed, it tells the site what share of its viewers must go.
Sound neighbours call that share of the spares, unless several relays say so at once. A viewer who is called leaves at once, on TCP with a reset.

## What was tried

Stolen time over the last second was the first idea for a trigger. Replayed on the [region's](region.md) run Z, which skipped nothing, it would have fired 27 times. It now only adds to a burst that was really slow.

`testdata/halved-host.yaml` in [the world](world.md) takes 56% to 70% of one machine within a second. That relay has about 580 viewers. Each row adds to those above, with seeds 0 to 3.
All had a draft of a quicker brake, and a corrected count of the tunnel's queue. Both were still changing between rows.

| Change | Viewers who froze | And who skipped |
|---|---|---|
| The call starts a planned move | 75, 109, 93, 132 | 42, 18, 39, 31 |
| A reset in place of a close, which took about eight packets | 113, 82, 39, 6 | 38, 19, 22, 13 |
| The viewer leaves before its successor has brought a group | 41, 53, 36, 40 | 18, 12, 6, 22 |
| **Those who stay get 60% of the speed that is left, not all** | 30, 23, 12, 20 | 10, 5, 2, 14 |

A planned move ends with the next group. So the slow relay still sent its whole next burst, and got all the closes in the middle of it.

With none of these, 405, 193, 245, 152 viewers froze, and 101, 87, 100, 65 groups were skipped (the last row: 12, 5, 2, 15 breaches of P2).

## What is left

Every seed still breaches P2, in the first two bursts. None of this has run on real machines.

## On real machines

In one run of the region a host came to withhold half of an edge with 25,600 viewers. Its burst had taken only 0.9 s when it called three quarters of them away, and then nearly all the rest.
The departure itself made the next burst take 1.55 s, and 53 stock viewers froze; no group was skipped there. An idle subscription's clean-up takes a turn that is due at once, so 20,000 of them may have gone before the stock viewers' groups. That was not traced.
It was [traced later](slow-hosts.md), and had another cause.
