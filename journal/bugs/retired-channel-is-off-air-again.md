# A retired channel raises `off_air` again at a relay that had the new file early

**Found by** an independent test of upgrades and the core.

**How it showed.** A channel's ingresses hang. Its sources are killed, and it is taken out of every line-up. The alarm clears. When the ingresses wake, the edge alone reports `off_air` again, though no line-up lists the channel. It also happens if one relay gets the new file before the sources are killed, and the others after. No edit clears it, and by the code it lasts an hour. Before [the last change to dismissals](widened-entry-clears-every-alarm.md) it cleared everywhere.

**Cause.** `isDismissed` (`route/missing.go`) lets a relay that was running heed a dismissal only if its own edit came after the word's date. Here the loss is dated later.

**Fix.** A relay whose own line-up has no entry for the channel heeds any dismissal. The dates matter only to one that has an entry.

**Test.** `TestARetiredChannelIsNotMissedAtARelayThatHadTheNewFileFirst` in `internal/core`. Both cases pass on real processes, as do those of the two earlier bugs.

**Cost.** None was seen.
