# A standby that starts a moment sooner names the sound

**Found by** an independent test of the operator's tools.

**How it showed.** With no line-up, a standby with German and English started 0.05 to 0.3 s before a main source with English and German. `audio` was German at every relay.

**Cause.** The main source's ingress repeated the names that it found, so cost decided only if neither had heard of the other.

**Fix.** For its first second, a source's own names compete with those that are stated. Ranking unstated names by cost was not enough, since the first record with labels already has a statement.

**Test.** `TestTheCheaperSourceNamesTheSoundIfItStartsAMomentLater` in `internal/core`.
