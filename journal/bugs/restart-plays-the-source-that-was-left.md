# After every relay restarts, viewers first get the source that the operator left

**Found by** an independent test of the operator's tools.

**How it shows.** Take the backup, kill both relays, and start one. Its viewers get three groups of the main source. If its only peer hung, they got that source for as long as it did.

**Cause.** A relay accepted a publisher's take only once it was ready, since a counter could not say whether the take was news.

**Fix.** A relay loads its file before it serves anybody, and accepts a publisher's take at once. A later stamp replaces either.

**Test.** `TestATakeOutlastsEveryProcessAndAnOldOrBadFile` in `test/e2e`, and `TestAKeptTakeIsRestoredUnlessTheMeshHasALaterOne` in `internal/core`.
