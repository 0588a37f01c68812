# A moved source's first date becomes a lag

**Found by** seed 3502029801 with `-crowded -sources mixed -lineup`.

**How it showed.** A lone stock source moved to another ingress late in a group, and an edge behind a choked link watched it. A viewer at the new ingress was `unavailable`, and had no group for 10 s.

**Cause.** A group that is sent again in a burst is dated by its first frame until it is whole. The edge had only that report, as the next was held up. With a period the track counted as steady,
so the edge told the ingress of a lag of 1.95 s, which that passed to every other edge for 20 s.

**Fix.** A first date shows no lag of between ordinary skew and two groups, whether or not the track has a period (`Edge.Lag`).

**Test.** The simulator's `source-moves-in-mid-group-behind-a-choked-link`. 82 of 150 scenarios near it failed, and none does now.

**Tried.** Reporting nothing at all from a first date made requests spin in `hole-that-doubt-makes-stale-is-not-sought`. That was not traced.
