# Damping a flapping source

**Problem.** 400 sources that flap every 1-5 s must not cost more than one update each in 10 s on any link. Yet a flapping
source may be the last one left, and must then be played within 3 s.

| Option | Verdict |
|---|---|
| Suppress the route, as BGP does | Hides the last source. |
| Limit the rate of updates | The route is wrong for up to 10 s at a time, and so is hidden for some of it. |
| Damp at every relay | Relays count different flaps and disagree, and the first hop still carries the storm. |
| **At the ingress, keep it advertised as unstable** | No updates at all while it flaps. It ranks last, and edges already watch every source, so their feeds say when it works. |

Only the last was built. With 60 relays, 400 flapping sources send 5.1 MB in the whole mesh before all are damped, and 0 bytes
in the following 90 s. The busiest relay spent 32 ms on routing in the 150 s, which is 0.02% of a core.

**When it starts.** At the third departure in 40 s. The slowest flap that matters, 5 s up and 5 s down, has three in 20 s.
An operator who restarts an encoder twice is not damped. A reconnection at another cost counts too, or it would be a way
round the damping.

**When it ends.** After 20 s up or 15 s away, and the history goes with it. We first meant to keep the history after a
withdrawal, so that a returning source would be damped at once. But its return must be advertised at once too, which makes
two updates of a damped source within a second. Forgetting it keeps both rules. A source that stays away for over 15 s each
time is never damped, and costs two updates in 15 s at most.

**The price.** A damped source that dies for good is still listed, as unstable, for 15 s. The hold that grows with each flap
is the edge's, for failback; routing's doesn't grow.

## A source that is late now and then

[At full size](full-size.md), an ingress was short of CPU for 80 s, and viewers changed source four times. The judge allows three between two scheduled faults.
The hold before a failback doubles with each failure, but asked only that the route be healthy, which allows 1 s of lateness. A trial of two groups then passed between two lapses.

A route that has failed must now be punctual for its whole hold: no report over 100 ms late, and no unusual gap between frames at its ingress.
The table counts runs, of 40, in which the source changed more than twice during 80 s of trouble. Groups last 2 s.

| Trouble | Before | Reports within 220 ms | Within 100 ms | And no unusual gap |
|---|---|---|---|---|
| The source stalls for 0.2-0.9 s every 1-5 s | 23 | 16 | 14 | 0 |
| It lags by 0.8 s for 1-3 s every 4-12 s | 34 | 10 | 9 | 8 |
| Its ingress pauses for 0.3-0.9 s every 2-9 s | 3 | 3 | 3 | 2 |
| Its ingress pauses for 0.6-1.5 s every 5-20 s | 28 | 28 | 28 | 27 |

**What is left.** A source that is flawless for its hold and a trial, about 12 s the first time, is taken back, and can fail again. Only a longer first hold would cure the last row, and every failback would pay for it.
The simulator's `starve` fault did not reproduce the trouble, since it never waits over 250 ms. The change has not run on real machines.

With 220 ms, the trial in `barely-too-late-for-a-failback` began a group later and passed. So that source, 0.8 s late and with no clock, is kept out partly by timing.

## The details at 85d7d45d

The manual gives only the outline of these.

**Flapping sources**

A source that is lost three times in 40 s is advertised as unstable, and its updates are rate-limited until it has stayed up for 20 s. A clean finish does not count. This works by name, so give each source a fixed `--source`.
