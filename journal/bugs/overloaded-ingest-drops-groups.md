# An overloaded ingest drops groups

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

**Fix.** An ingest now goes by arithmetic. Every 2 s it reads the cores that it has used, and those that were idle among the ones that it may use. It counts on one at least, so a busy machine still takes a few feeds.
A feed whose load has yet to show counts for the mean of the others, or for 1.5% of a core. A newcomer is refused if the sum would pass 70%. A sender keeps its seat for a minute, so an encoder that restarts is never refused.

`bench/ingest -for 10s`, with the ingest held to one core by `GOMAXPROCS`, on a machine whose load average was 70 to 160. A refused sender did not call again.

| Feeds offered | Build | Taken | Groups dropped | Delay, p99 |
|---|---|---|---|---|
| 130 | Before | 130, 109, 120 | 347, 483, 308 | 445 ms, and twice no frame |
| 130 | After | 46, 46, 46 | 0, 0, 0 | 155, 273, 73 ms |
| 60 | Before | 60 | 0 | 341 ms |
| 60 | With 3% for a newcomer | 23 | 0 | 32 ms |

The first two rows alternated, and the old build's own refusals were not traced. The others are single runs. 3% is what a feed costs on idle cores, but it costs less as they fill, so that took too few.

**Cost.** One core had carried 60 feeds, though late, and now takes 46 at once. Lighter feeds beyond that number must call again after 4 s, which matters when a small ingest with hundreds of them restarts.

**Tests.** `TestAnIngestTakesAboutAsManyFeedsAsItsCoresCanCarry` and `TestASenderThatRestartsKeepsItsSeatInAFullIngest` in `internal/clients/ingest`.

**What is left.** Feeds of over about 10 Mbit/s that all call at once can still fill the cores, and so can other work that starts later. No feed that is on the air is shed.
