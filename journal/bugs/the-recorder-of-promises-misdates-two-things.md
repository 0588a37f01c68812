# The test of promises misdates a run's end and a sample of routes

**Found by** CI on a busy machine, in two cases of `TestSequences`.

| How it showed | Cause | Fix |
|---|---|---|
| Two libraries "got nothing" of a group that ended 0.9 s before the run did | Viewers stop reading when the run is cancelled, but each noted its leaving later, here by 0.1 s | A stay ends at the cancelling |
| Six routes "outlived" a source that had finished 12 s before, and started again 0.14 s later | A sample has the time of its question, and the answer came after that start | A source or a relay may start until the answer |

No limit has changed. **Cost.** None.
