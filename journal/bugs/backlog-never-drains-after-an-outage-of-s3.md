# A backlog never drains after an outage of S3

**Found by** a review of what the code assumes of S3.

**How it showed.** After 100 s of 503s, a recorder filled its line of 20 Mbit/s, saved 0.1 to 2.3, and then lost groups.

**Cause.** Every waiting group was sent at once, with 15 s each. They shared the line, so all timed out and began again.

**Fix.** A channel saves eight at a time, in order, and a recorder 64. A write fails only after 15 s with no progress. It then saved 19.5 of 20 Mbit/s. A playlist lists no gap for what is only waiting. A conditional write that gets 409 is tried again. A folder that hangs holds at most 256 threads, and no caller.

**Tests.** `TestABacklogDrainsAtTheLinesSpeed`, `TestAWriteMayBeSlowButNotSilent`, `TestAConflictOfConditionalWritesIsTriedAgain`, `TestAFolderThatHangsHoldsFewThreadsAndNoCaller`, in `internal/clients/record`.

**Cost, and what is left.** Live viewers of the recording wait until the backlog has drained. In a versioned bucket `--keep` still frees nothing, on purpose: its owner has asked that deleted objects stay.
