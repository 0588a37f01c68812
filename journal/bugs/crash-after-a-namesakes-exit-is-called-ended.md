# A crash within 40 s of a namesake's clean exit is called `ended`

**Found by** an independent recorded check.

**How it shows.** A source publishes at relay a. A second process with its name runs for 5 s at relay b, and is stopped. The first plays on for 8 s, and is killed. Viewers get `ended` (P4). They also do if relay a crashes instead, while the source is alive and soon back.

**Cause.** `Table.outlived` takes any older connection for a dead one for 40 s after a finish elsewhere, even while it brings groups. So a neither takes the word back nor writes the loss.

**Open.** `TestACrashIsALossThoughANamesakeHasJustFinished` in `internal/core/route` is expected to fail.
