# The demo begins on the backup, and its first fault misses the viewers

**Found by** a tester of the live page and the metrics.

**How it showed.** On busy cores it began on the backup in up to 3 runs of 5. Once it then killed `main` as "the active source". The demo's own test took that start for the first failover, and failed.

**Cause.** It started viewers once both routes existed. Two sources that start either side of a group's boundary have different first groups, and a joiner rightly takes the first that is whole. The active source was read at one edge only.

**Fix.** Viewers start once both sources have finished a group. If they still join on the backup, the demo waits for the failback before it shows a group. A fault waits until every viewer's latest group is from the source that it names.

**Test.** `TestTheDemoBeginsOnceEveryViewerHasTheMainSource` (internal/cli/demo). With six demos at once on two cores, 1 of 24 began on the backup before, and none of 21 after the first of those changes.

**Cost.** The demo starts about 2 s later.
