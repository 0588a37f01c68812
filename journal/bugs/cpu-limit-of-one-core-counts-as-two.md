# A CPU limit of one core counts as two

**Found by** an independent test of the manual against outside specifications.

**How it showed.** Under a limit of one core, `hitless_core_use_ratio` was half of the truth, so the relay would admit twice what it could serve. An ingest
could never reach the load at which it refuses.

**Cause.** Both took `GOMAXPROCS` for their cores, and Go rounds a limit up, and to at least 2.

**Fix.** `machine.Cores` reads the limit, with automaxprocs. A fraction counts as so many whole cores that are slower: under 1.5, a relay has two on which all
work takes a third longer. Rounding down was not built, since it wastes up to a core, and can't state half of one. The runtime no longer follows a limit that
changes while a relay runs, which admission never did.

**Test.** `TestARelayCountsOnNoMoreThanItsCPULimit` in internal/relay.
