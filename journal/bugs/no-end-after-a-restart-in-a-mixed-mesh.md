# A channel never ends after an ingress restarts in a mixed mesh

**Found by** running a pair through restarts on real relays of both releases.

**How it showed.** The standby's relay restarted, and both sources later finished. In five runs of seven, a newer relay said `unavailable` and never `ended`.

**Cause.** That relay first heard of the returning source through an older one, and wrote [its word](../last-words.md) itself, a generation above the last. The restarted ingress counted from 1, so its finish only tied with that, and lost.

**Fix.** A word that a relay has inferred gives way to the one that comes with the same ingress's records. Eight runs of eight then ended.

**Test.** `TestAFinishCountsThoughItsSourceWasFirstHeardOfThroughAnOlderRelay` in `internal/core`.
