# What a mass failover puts on the links

**Problem.** When 400 channels fail at once, each standby should see one subscription a track, no group should cross a link twice for one source and hop list, and requests
should travel in batches. A drill sees none of that: links are encrypted, and the simulator has one channel.

`TestMassFailover` in `internal/core` runs 60 real cores and 800 channels in virtual time and reads their links. Batches need real links, so `internal/session/link` tests that 400 requests arrive in one.

## Groups did cross twice

When an ingress or a gateway dies, an edge hears first that its active path has broken, and asks for the same source by its other path. That breaks a moment later, and it withdraws.
The edges of a region do so one after another, and their gateway passed on every turn. Each new request was sent the open group from its start, over the link between regions that the standbys' groups needed.

| Frames that crossed again, of 2.4 million | The ingress dies | A gateway dies |
|---|---|---|
| Before | 15,160 | 17,094 |
| **A request for frames stands for 100 ms at every relay** | 0 | 25 |

Hits did not change, since no link there is short of bandwidth. The rest are a few frames that were on their way when a withdrawn request was renewed. To save those, the sender would have to remember what it
sent before a withdrawal, and the requester could no longer ask again for a group that was shed. Not built. The test allows one frame in 10,000.
In the minute after the ingress returned, 470 of 20 million crossed again, against 17 on an older build; that was not traced.

## With real processes

Sixty relays collapse on eight cores before any fault: the load ran 8 s late. So the scenarios of `scenarios/scale` ran with four relays a region and 2,400 viewers, and again with 40 of the 400 aligned channels.

| Hit p99, ms | 800 channels, cores 88% busy; two runs | 440 channels, cores 66% busy | Virtual time, 60 relays |
|---|---|---|---|
| 400 sources die | 203, 195 | 123 | 56 |
| Their ingress dies | 218, 213 | 128 | 54 |
| A gateway dies | a breach, 193 | 86 | 76 |

The misses follow the machine's load. Profiles of the ingress and a gateway show system calls and the scheduler, and the engine at a fifth of the process.

- **The breach was real.** After the ingress restarted, three channels were dark at far relays for 22 s. Their sources sent two groups again, the newer one's first frame was read first, and the ingress took the step back
  for timestamps that tell no time. It then dated every group a period too early, which made the standby's stale too. No simulated source sends groups out of order.
- **Needless switches came only on the full machine**: 3, 80 and 313 summed over viewers in three of five runs, once with a fourth change of source that breached P5, against none in three runs with 440 channels or in virtual time. Those that were read had the cause `silent`, at
  the end of an aligned group, on many ingresses at once and also at the source's own. So the sources' frames were some 200 ms late, though the load's timers were not. That the load was to blame was not shown.
  A likely cause of the fourth change is that a false alarm was learnt by one path only, and from the ends of groups only; 4f7b2dc mends both. That run was not repeated.

## Resuming past another count

A request skips the groups that the relay already has, by number. When a source restarted from 0 twice within a long budget, the first
count's copies were still there, so "from 0" went upstream as "from 375", and sound was dark for 15 s. The first guess was that the edge still dated
groups by the old count, and mending that left 3 failures in 14 runs. What gave it away was that the sound came back at exactly the old count's last number.
A feed now doesn't resume when an earlier life has whole copies at or past the present one's head, and asks again if it learns that later. 12 runs of 12 then passed.
