# A relay's restart, or a long outage, changes a viewer's language

**Found by** an independent test of the core, with real processes.

**How it showed.** A subscription to `audio` went from English to German with no signal. It took a restart of the standby's relay while the main source was down, a restart of a source and its relay in another order, or an outage of over a minute.

**Cause.** Names travelled only in the records of connected sources. A relay that had lost them bound them afresh, and the libraries did not check what they got.

**Fix.** A source's last word keeps its names. A subscription keeps its label at the edge, in both libraries and in HLS's URLs; see [the design](../names-of-sound.md).

**Test.** `TestTheStandbysRelayRestartsWhileTheMainSourceIsDown`, `TestAViewerKeepsItsLanguageWhenAHealGivesItsNameToAnother` and `TestLanguagesThroughRandomFaults` in `internal/core`; `client/language_test.go`; `web/test/driver.test.ts`.

**Cost.** A viewer who meets another language at a move must subscribe a second time.
