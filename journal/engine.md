# The engine's lock

The lock has since been split: see [shards.md](shards.md).

**Problem.** Routing, feeds and splicing share one lock. At full size a gateway fell behind with half its cores idle
([scale.md](scale.md#a-gateways-lock)). It takes 24,000 frames a second and sends each to a dozen peers, so some 300,000 sends a second pass under that lock.

## Options

| Option | Verdict |
|---|---|
| A lock for each shard of the channels | Lifts the limit, but routes, the rations for hedges, and the order and batching of requests all span channels. Not built. |
| Forward frames outside the lock | The cache, a resumption and a new requester must agree on each frame's index, which is what the lock gives. Not built. |
| **One lock, and less under it** | Below. |

| Change | What it took from under the lock |
|---|---|
| Forward without allocating or sorting (3ea60d1) | A look-up, an allocation and a clock reading for each frame and peer. A sender that keeps up writes its inbox as it came. A group's play time is kept as it grows. |
| A tick fetches only the tracks that are due (89e9a21) | A cache miss for each track, 100 times a second. The deadlines lie in one slice. |
| A tray for each link (486e453) | Two locks for each frame and peer, each waiting for memory that the sender's core had last: a third of the engine's time. |

## Measured

[engine/gateway.yaml](engine/gateway.yaml), with the surviving gateway on two cores of its own. Cells are shares of a core, from a CPU profile of 10 s
after the other gateway's death, run by run. The builds took turns, but for the first run of "after". "After" also has every other change made since.

| | Before (58ce39d) | After |
|---|---|---|
| The gateway's engine | 28%, 27% | 20%, 18%, 16% |
| Its links' senders | 22%, 23% | 16%, 11%, 12% |
| Its whole process | 61%, 61% | 53%, 40%, 40% |
| An edge's engine, with 800 tracks | 11%, 10% | 10%, 8%, 8% |

The other 17 relays and the load filled the remaining six cores, so all five runs were void, and their hits prove nothing. When the gateway was then starved for 2 s, between none and
8,526 of 10,400 viewers froze, and the worst run, on the newer build and with other work on its cores, skipped 2,616 groups and breached P2 and P4.

[engine/small-gateway.yaml](engine/small-gateway.yaml) fits the machine. Its gateway has one core, and for 2 s gets a fifth of it, which is less than it needs. In six valid runs promises held and nothing was skipped, but
19, 1,271 and 1,128 of 3,200 viewers froze. The build from before starved edges could leave a source (bc4ece3) had 1,795, 841 and 0, so that change shows no effect here.

What is left is flat. No function under the lock has over 3% of the process's time, and the dearest lines are those that first touch a feed or a route:
cache misses, about one for each structure and frame.

[engine/crowded-gateway.yaml](engine/crowded-gateway.yaml) adds the gateway's own viewers at full-size density, 6,250 on two cores, with six edges. Promises held in both runs, and nobody froze or changed
source. The engine took 11% of a core, of the process's 51%. Lateness p99 was about 110 ms in the first run and 180 in the second, and 365 to 590 in the 2 s in which the gateway or the load collected
garbage during the hot channel's burst. So at that density the lock is no longer the limit. This was not repeated at full size.

## In a mass failover

The mesh of `TestMassFailover` was timed with one region watching all 800 channels. It settles after every message, and its caches are cold, so these are upper bounds.

| The engine's time in the worst 100 ms, ms | At rest | 400 sources die | Their ingress dies | The region's other gateway dies |
|---|---|---|---|---|
| A gateway with ten edges | 38 | 78 | 85 | 72 |
| An edge | 14 | 35 | 46 | 134 |

No single step took over 7 ms. An edge that loses a gateway has the most to do: it plans 800 channels anew, and looks at each troubled track on every tick while it gives way.

## Trials that were dropped

These were for the tail of a transit hop ([fanout.md](fanout.md#round-6-the-tail-of-a-transit-hop)). Their figures were not kept, so the patches record only what was tried.

| Trial | Patch |
|---|---|
| Lanes that cork their socket and flush each write, as viewers' connections do; frames of up to 32 KB cut from 256 KB slabs; a script that matches slow frames to collections | [transit-trials.patch](engine/transit-trials.patch) |
| A collector's goal that rises by at most 32 MB a second beyond what the live heap needs | [slow-growth.patch](engine/slow-growth.patch) |

## A wrong guess

That `hitless_engine_seconds_total` is CPU time. It also counts while the lock's holder waits for a core: on a saturated machine it rose by 7.8 s while the whole process used 4.9.
That is the right measure of how long others wait, but compare builds by a profile.
