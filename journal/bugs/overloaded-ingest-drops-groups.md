# An overloaded ingest drops groups (open)

**Found by** [the benchmark of ingest](../native-ingest.md), on a busy machine.

**How it shows.** `bench/ingest -for 10s` ran once at each size, with the senders, the ingest and the relay on four cores that had other work too.

| Feeds of 6 Mbit/s | Of a core, each | Delay, p99 | Groups dropped |
|---|---|---|---|
| 20 | 3.0% | 25 ms | 0 |
| 200 | 1.1% | 1.9 s | 1,645 |

**Cause.** 200 feeds need six cores, and the ingest got 2.2. It took them all.

**Tried.** Refusing new feeds for 2 s after any timer of the ingest's is 30 ms late. Each build ran once at each size, on four shared cores, with senders that gave up after three tries.

| Feeds | Refused | Groups dropped | Without it |
|---|---|---|---|
| 20 | 0 | 0 | 0 |
| 200 | 99 | 543 | 1,041 |

At 200 the viewers got no frame either way. Senders come faster than their load shows, so too many are in before the first refusal. A stricter rule would refuse an encoder that restarts on a busy machine, which works today. It was undone.
