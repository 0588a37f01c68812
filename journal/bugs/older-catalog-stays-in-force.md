# An older catalog stays in force, or an aborted one destroys the last

**Found by** a review of the core, before the fixes began.

**How it showed.** A source wrote catalogs N and N+1 together, and every viewer was left with N for good. And after a source aborted a catalog's group,
every joiner got `unavailable` for that track.

**Cause.** A state track's cache kept only the group that began last. Each stream has its own goroutine, so N can begin after N+1; and a group that begins may never end.

**Fix.** The cache keeps the highest whole group and the four highest open ones above it. They count as current when memory is short.
Keeping one open group was tried, and is too few: N+1 is then lost if N+2 begins before it ends and is aborted.

**Test.** `TestTheHighestFinishedStateIsInForce` in `internal/core`.

**Cost.** Up to five groups are cached for a state track. Within one subscription a lower number does not replace a higher, unless the source goes on counting from there.
