# A link that comes straight back counts as silent for 5 s

**Found by** a review of the core, before the fixes began.

**How it showed.** After an edge's links closed and returned, it named no neighbours to its viewers for 5 s.

**Cause.** A peer stayed marked as down until it reported, and a peer that is down is sent nothing. Each end waited for the other.

**Fix.** The site's tick clears the mark of a peer whose link is up.

**Test.** `TestRelayWhoseLinksReturnIsNamedAgain` in `internal/core/site`.

**Cost.** None.
