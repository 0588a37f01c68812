# The reference mesh on one machine, new against old

**Problem.** The reference deployment could not be run again on many machines. One machine can still hold its 60 relays, its 800 channels and its faults, with 10,000 viewers
in place of 1.5 million. That checks routing, splicing and hedging at their real size. It says nothing about crowded relays, ports or real links.

`scenarios/scale/one-machine.yaml` leaves out `public`, so that 80e6d1b reads it too; viewers therefore follow no referrals. Each build ran under its own drill, in turn, on a 32-core
AMD EPYC virtual machine that ran nothing else. So a difference may also come from the load or the judge. The hits are in [docs/performance.md](measurements.md#60-relays-800-channels).
Every run is listed here, in order. None was void, nothing was set aside, P1-P5 held in all, and nobody skipped.

## Against the last release

| `one-machine.yaml` | a80294d | 80e6d1b |
|---|---|---|
| Viewers who froze | 0, 2, 24 | 1, 0, 0 |
| Needless switches | 0, 0, 0 | 0, 0, 0 |
| Switches, summed over viewers | 28,516; 28,524; 28,891 | 28,500; 28,478; 28,489 |
| Moves | 2,804; 2,823; 2,830 | 2,667; 2,669; 2,666 |
| MB between relays | 3,765; 3,753; 3,778 | 3,720; 3,719; 3,721 |
| The relays' CPU, s | 2,887; 2,823; 2,804 | 2,414; 2,344; 2,336 |
| The whole machine's CPU, s, of 5,760 | 4,773; 4,713; 4,655 | 4,346; 4,220; 4,210 |
| The load's latest timer, ms | 147, 58, 237 | 310, 109, 76 |
| Time that the cores waited for the host, s | 46, 7, 104 | 418, 12, 14 |

Hedges had just been changed to look for a detour sooner, with another ration. The worry was a mass stall, but its hit, the needless switches and the bytes all stayed level.
Later changes to hedges and damping, up to 8af092d, were not run with these faults.

Three things got worse, and none was mended:

- **A site that is cut off.** Its viewers miss the target in both builds, and every freeze came then. The first to freeze were library viewers of unpopular channels, whose groups came 856-997 ms late.
  The run with 24 had the latest load of that build, but the one with 2 was calm. The cause was not traced.
- **A host with 400 sources.** The median p99 was 185 ms against 124. The ranges overlap, and the fuller machine may be the cause; that was not shown.
- **CPU**, by 20%. See below.

An earlier set of `resubscribe-burst.yaml` showed the same direction, with 15% more CPU for relays and load together. Its first pair met a congested host.

| Hit p99, ms | That build | 80e6d1b |
|---|---|---|
| A host with 400 active sources dies | 245, 143, 126 | 185, 129, 104 |
| Their ingress dies | 182, 181, 161 | 208, 174, 173 |
| A gateway dies | 162, 145, 110 | 134, 128, 101 |
| The viewers of those two relays | 437, 360, 335 | 524, 432, 444 |
| Untouched viewers, and each fault's undoing | 62, 61, 56 | 84, 97, 52 |

## Where the CPU went

The same scenario for 28 s, without faults. The second pair ran on another machine than the first, and without the profiler.

| The median relay, % of a core | Three runs |
|---|---|
| 80e6d1b, profiled | 16.0, 14.2, 14.3 |
| 8af092d, profiled | 20.2, 18.8, 19.8 |
| 8af092d | 20.0, 19.2, 18.9 |
| The same with `maxShards` set to 1 | 16.6, 16.6, 16.4 |

So the cost is there without a fault, and [shards](shards.md) are about half of it. Each of the 60 relays sees 32 cores and runs 16 shards, each with a 10 ms timer, for a fifth of a core's work.
In the merged profiles the scheduler grew from 36-40 s to 46-47 s, of totals of 84-95 s and 109-117 s. The other half has no single cause there.
The shards stayed: they cost a relay under 3% of one core, and they are what spreads a mass failover over a relay's cores.

## Against `baseline`

| `resubscribe-burst.yaml` | 4d6d306 | 410d6b3 |
|---|---|---|
| Viewers who froze | 0, 0, 0 | 0, 0, 0 |
| Needless switches, summed over viewers | 0, 0, 0 | 393, 147, 153 |
| Groups delivered | 301,791; 301,570; 301,763 | 302,344; 302,360; 302,360 |
| MB between relays | 1,520; 1,517; 1,517 | 1,709; 1,703; 1,705 |
| The relays' CPU, s | 1,326; 1,309; 1,294 | 1,522; 1,513; 1,502 |
| The load's latest timer, ms | 126, 146, 47 | 137, 73, 63 |
| Time that the cores waited for the host, s | 7, 5, 7 | 132, 47, 3 |

The death of an ingress with 400 sources misses 150 ms in every run of both, and is no better than at `baseline`. The newer build counts 0.2% fewer groups, though it skips none;
whether they go at the joins or at the drill's end was not looked into.
