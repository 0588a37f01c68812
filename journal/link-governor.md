# A mass failover behind the link's governor

## The problem

With 12 relays of 25,000 viewers on real machines, killing all 800 active sources made standbys up to 8 s late, and half the viewers froze.
The standbys' ingress held their bursts back. An earlier hedge had met a busy gateway, whose 20 ms of delay passed for a router's queue. The governor
took the little that had been sent for the path's rate, and fell from 4 MB to 256 KB. At the failover each small packet in flight then counted as a
full segment, so live frames seemed to fill that limit.

Both faults are of one kind: a measure was taken for the path's when the sender was not filling the path.

## The options

Two lines of 80 ms between network namespaces, on a machine that was busy with other work. Three interleaved runs of each.

- **Failover:** 8 relays, 800 thin channels, 1,600 viewers. The line adds 25 ms for 700 ms of every 2 s. Active sources stall for 250 ms, and die 4 s later.
- **Narrow:** `bench/link`, 100 Mbit/s with a queue of 50 ms and 0.5% loss, 10 live feeds of 3 Mbit/s, and two bursts of 15 MB, 7 s apart.

| Governor | Failover, MTU 60,000: hit p99, ms | Froze | MTU 1,500: hit p99 | Hedges a relay, MTU 1,500 | Narrow: live p99 | Slowest burst |
|---|---|---|---|---|---|---|
| ae1f77f5 | 500-2,000 | 0-202 | 43-189 | 512-706 | 618-630 | 2,012 |
| None | not run | | | | 955-1,391 | 4,811; 7,641 in a fourth run |
| Real bytes in flight | 44-76 | 0 | 46-53 | 457-485 | 573-637 | 2,020 |
| That, and only a burst that is held can lower the limit | 43-46 | 0 | 42-52 | 455-456 | 596-640 | 2,022 |
| Both, and the limit is forgotten after 1 s without a burst | 43-45 in two runs | 0 | 42-150 | 457-461 | 698-726 | 2,012 |

I expected to delete the governor, since the failover's reproduction is known to do as well without one. On the narrow line that doubles the
live feeds' delay, and a burst can take four times as long. So it stays.

Counting real bytes is nearly all of the gain here. But at an MTU of 1,500 a hedge still lowered the limit to its floor, for good, and these thin
channels just fit under that. A model of that hedge allows the next failover 256 KB at once without the second change, and 4 MB with it.

## What was chosen

Real bytes; only a held burst lowers the limit; and the limit is forgotten 30 s after it last held one, like the gauge's. Forgetting after 1 s cost
the narrow line a seventh more delay at every burst. With 30 s that is paid only by bursts that come further apart, as the first always did.

## Not done

A link's capacity is still estimated three times: here from TCP, in `gauge.go` from the peer's receipts, and in `feed/backlog.go` from marks.
They see different things. TCP's figures end at a proxy, and the gauge has no limit above 1 MiB a lane, which is where the governor works.
