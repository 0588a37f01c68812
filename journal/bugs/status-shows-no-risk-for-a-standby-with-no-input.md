# `hitless status` shows no risk for a standby that has sent nothing

**Found by** a tester of access and operations.

**How it showed.** A backup was restarted, and its feed took 6 s. After 1 s status showed no risk, the operator stopped the main source, and a viewer lost three groups. A misspelt name, or one with a leading slash, printed no channel and exited with 0.

**Cause.** The ingress sent no health record for a source's first 10 s unless it had tracks, and a source with no record counts as a standby. A track that was listed or declared counted as working for 12 s before its first group.

**Fix.** The first record is sent at once, whatever it says. A track is `starting` until its first whole group, and such a source is no standby. `hitless status NAME` fails if nothing matches, and slashes round the name are allowed.

**Test.** `TestASourceIsToldOfAtOnceAndIsStartingUntilItsFirstGroup` (internal/core/monitor), the row "a standby with no group" in internal/daemon/admin, and `TestStatusOfANameThatMatchesNothingDoesNotReadAsNoRisk` (internal/cli).

**Cost.** Up to two more health records as a source starts. Older relays ignore the new field, and so keep the second window until they are upgraded.

**Tried, and left.** Reporting only a waiting `hitless publish` at once left the window for stock sources. Where neither source has a catalog or declares a track, the ingress has no name to ask for, so both stay `unknown`, and only a relay with viewers can tell.
