# `--keep` removes groups that have no run

**Found by** an independent test of the recorder.

**How it showed.** With one damaged file of runs, a backup unpacked under a running recorder, or a volume mounted 5 s late, every group was deleted within 25 s.

**Cause.** A date before the first known run gave that run's first number, and all below it passed for expired.

**Fix.** A group below the first run goes by the store's date for its file. Each run is written twice. A late volume is [another store](recorder-writes-under-an-absent-volume.md). The files that make a store a recording are renewed, so a rule that removes files by age spares them.

**Tests.** `TestKeepRemovesByTheStoresDatesWhatHasNoRun`, `TestOneUnreadableFileCostsOnlyItself`, `TestARecordingOutlastsARuleThatRemovesFilesByAge`, in `internal/clients/record`.

**Cost, and what is left.** One more write for each run, and three every few minutes. A run has no checksum, and those of the first release have no copy.
