# Shards and the router

**Problem.** One lock held every frame, splicer, advert and scrape ([engine.md](engine.md)). Frames of 4 KB and more took two more locks for each peer under it.
A gateway with 3 Mbit/s channels scaled to 55-65% of linear from 2 to 8 cores, and a mass failover ran on one core.

## What spans channels

| What | Options | Chosen |
|---|---|---|
| Routing | A lock that shards call into: simplest, but in a mass failover every shard would wait for it while holding its own. | A goroutine of its own. It pushes each changed channel's plan. |
| Detours | Ask the router and wait a step: a splicer takes "none" as a spent round, so its rules would change. | Shards search an immutable copy of the graph, with trees of their own. |
| Rations of hedges | A share for each shard: a channel with 64 tracks would get 4 blind hedges where it had 32. | One set behind a mutex, which is touched only for a hedge. |
| "A source is lost" | Wait for the router's word: a partner's clean exit in that moment would end the channel. | The shard counts its own losses until an update reflects them. |
| Feed IDs | A table for each link, read for each frame. | Our own IDs are the shard modulo their number. Only a peer's requests need a table. Nothing changes on the wire. |

The simulator's shard now steps before it hears from its router, as a relay's does. 2,500 seeds passed before the change, after it, and with updates held back for up to 30 ms.

## Who applies a link's messages

At first a link's reader took each shard's lock in turn, and forked only for batches of 128 or more. A profile of a mass failover showed four fifths of that work still
on the reader: a read yields one TLS record, which is about 40 small frames. Now batches of 16 or more are left in the shards' queues, and the reader goes on.

## Measured

A 32-core virtual machine that ran nothing else. The builds took turns; each cell is three runs in order.

| | One lock (80e6d1b) | Shards (0fd4b82) |
|---|---|---|
| A gateway on 2 cores, Gbit/s | 15.5, 18.8, 16.9 | 16.1, 17.1, 17.4 |
| On 8 cores | 40.0, 41.4, 38.5 | 48.0, 49.8, 48.7 |
| Share of linear | 65%, 55%, 57% | 75%, 73%, 70% |
| Four separate gateways of 2 cores at once | 49.3, 55.0, 49.3 | 55.4, 55.4, 54.2 |
| A transit hop's p99, ms | 1.6, 1.7, 7.4 | 1.8, 2.5, 2.1 |
| Its Gbit/s a core | 3.0, 3.0, 2.9 | 2.7, 2.6, 2.8 |
| `BenchmarkMassDeath`: bystanders' worst, ms | 197, 170, 254 | 90, 54, 185 |
| The 8,000 channels' p99 | 198, 191, 220 | 116, 64, 166 |
| The worst of any channel before the fault | 150, 11, 23 | 9, 234, 13 |
| `mass-death.yaml`, p99 (a54b78a, before the shards' queues) | 660 (void), 690, 825 | 450, 440, 845 |

Separate processes reach only 78-86% of linear there, so most of the gateway's miss is the machine. Its profile is encryption and copying.
A lightly loaded transit relay pays about 8% more CPU than before. The benchmark's four relays share one heap, and its stray 200 ms also come with no fault; their cause
was not traced. On four shared cores, where the work doesn't fit, sharding gained nothing (318-755 ms against 454).

## A backlog that is too old

`paused-ingress.yaml` stops an ingress with 800 sources of 3 Mbit/s for 3 s, with 2 cores that are three quarters busy. With shards alone, its link held 1 GB, and viewers
skipped until 10 s after the pause. So the wrong guess was that the lock caused that. Feeds that had caught up went first, and the rest spent what was left on their oldest
frames, which had expired meanwhile. A frame now carries its group's expiry into the queue, and is dropped there. In one run on a busy machine, the link was empty within
6 s of the pause, and no group after it was skipped.

Jumping to a feed's newest group would clear a backlog faster still. It was not built: in a failover over a slow link it would skip groups that can still be delivered.

## The details at 85d7d45d

The manual gives only the outline of these.

**Concurrency**

Channels are hashed over *shards*, one per core up to 16, each with its own lock. Nothing blocks, copies media or touches a socket under that lock. The router has its own goroutine and publishes snapshots, so no shard waits for it or for another shard.

A viewer's subscription has no goroutine. When its track changes, it joins a queue ordered by deadline, and one sender per core serves that queue.
