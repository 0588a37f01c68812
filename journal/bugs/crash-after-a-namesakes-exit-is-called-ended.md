# A crash within 40 s of a namesake's clean exit is called `ended`

**Found by** an independent recorded check.

**How it shows.** A source publishes at relay a. A second process with its name runs for 5 s at relay b, and is stopped. The first plays on for 8 s, and is killed. Viewers get `ended` (P4). They also do if relay a crashes instead, while the source is alive and soon back.

**Cause.** `Table.outlived` takes any older connection for a dead one for 40 s after a finish elsewhere, even while it brings groups. So a neither takes the word back nor writes the loss.

**Fix.** The ingress tells routing once a second that a source brings frames. A finish stands only for [a connection that has shown no life since](../last-words.md#namesakes). One that has takes its word back.

**Tests.** `TestACrashIsALossThoughANamesakeHasJustFinished` and `TestAFinishStandsForANamesakeOnlyIfThatHadStopped` in `internal/core/route`; `TestASourceThatOutlivesItsNamesakeAndCrashesHasNotEnded` in `internal/core`.

**Cost.** One request to the router each second for each source.

**Second fix.** Life takes two frames a second apart to show, since a relay that wakes reads what a dead connection left. So a crash within 2 s of the namesake's exit still passed for a move.
The missing fact was whether the two are one process. A stock publisher sends one copy, and our library now says `first=1` on its first connection. The finish of such a connection stands for one that brought frames beside it only if that was silent by then.
The test is `TestACrashJustAfterANamesakesFinishIsALoss`, which now states that fact. It costs one bit in a word.

**Third fix.** A newer process that had itself moved could not say so. Publishers now state [a process id](../last-words.md#namesakes), which replaces that bit. `TestACrashJustAfterTheFinishOfANamesakeThatHasMovedIsALoss` states it. A publisher of c47ae07b that has moved still can't.

**A fault in that fix,** found by reading. A stock source's id was its connection's. If it ended one broadcast and began another there, the first finish stood for the second, whose crash was called `ended`. Each announcement now has its own id. The test is `TestTheCrashOfAStockSourcesSecondBroadcastIsNoEnd` in `internal/relay`.
