# `prefer` is ignored while the taken source is dead

**Found by** an independent test of the operator's tools.

**How it shows.** With three sources and `prefer: backup`, take the third and kill it. Viewers get the cheapest source.

**Cause.** Routing kept one preference for a channel.

**Fix.** It ranks the taken source, then the preferred one, and then the rest.

**Test.** `TestPreferChoosesWhileTheTakenSourceIsDead` in `internal/core`.
