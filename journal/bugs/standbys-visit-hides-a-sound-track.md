# A standby's visit takes a sound track out of the catalog

**Found by** an independent test of the core, with real processes.

**How it showed.** After a standby with another order had come and gone, the catalog lacked the main source's untagged sound, or a track that it added later.

**Cause.** The standby's tagged sound took the untagged name, and a name that had once been another's twin stayed hidden.

**Fix.** Each source's tracks are matched to names one to one, and any that is left over gets a name of its own.

**Test.** `TestAStandbysVisitHidesNoTrack` in `internal/core`.
