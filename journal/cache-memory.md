# What the caches may hold

**Problem.** The limit was a constant of 8 GiB, so one viewer with a 30 s budget on 100 channels killed a gateway that had 1 GiB. At the limit the largest feed lost
every group, its current one too, and its ordinary viewers skipped.

The limit is now a third of the process's memory. What goes at the limit:

| Option | Verdict |
|---|---|
| The largest feed's groups | Punishes a channel's ordinary viewers for one monitor. |
| An even share for each feed, or each shard | One heavy channel needs far more than its share while the relay is nearly empty. |
| Strictly the oldest | When current groups alone are too much, every group is dropped before it ends, and thin channels go dark with the hog. |
| **Past groups by age, then current groups by size** | One histogram, which tables add up without sharing a lock for each frame. It is made only above half of the limit. |

An edge's tracks refer to the same frames, so they go by the same horizon. Dropping a group from the feed alone would free nothing there.

Adding a group scanned the cache twice. It now looks only at the front, and the sweep every 250 ms does the rest. With a group a frame and a 30 s
budget, `BenchmarkGroupAFrame` takes 3.6 µs a group, sweeps included, which is 2% of a core for 100 such tracks.
