# Viewers take the files that are kept for sources

**Found by** a tester who read the fix for [clients without a token](clients-without-a-token-run-a-relay-out-of-memory.md).

**How it showed.** Stock viewers filled a relay's open files, and a stock source was then refused for as long as they watched. Viewers whose hellos claimed `hitless-publish` kept out the library's sources too.

**Cause.** Only the hello decided who got the last files. A viewer with a seat never gives way.

**Fix.** A session that holds one of the last 2.5% is closed as `overloaded` once its token shows that it may not publish. An HLS connection that holds one stays among the idle, which give way.

**Test.** `TestFloodOfViewersLeavesTheLastFilesToSources` in test/e2e, and `TestAPlayerWithOneOfTheLastFilesGivesWayEvenWhileItIsAnswered` in `internal/transport`.

**Cost.** Stock viewers have 97.5% of the files, where they had 98%.
