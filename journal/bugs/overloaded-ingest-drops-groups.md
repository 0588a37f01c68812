# An overloaded ingest drops groups (open)

**Found by** [the benchmark of ingest](../native-ingest.md), on a busy machine.

**How it shows.** `bench/ingest -for 10s` ran once at each size, with the senders, the ingest and the relay on four cores that had other work too.

| Feeds of 6 Mbit/s | Of a core, each | Delay, p99 | Groups dropped |
|---|---|---|---|
| 20 | 3.0% | 25 ms | 0 |
| 200 | 1.1% | 1.9 s | 1,645 |

**Cause.** 200 feeds need six cores, and the ingest got 2.2. It took them all.

**Not tried.** Refusing new feeds while the ingest is short of CPU, which would spare those on the air.
