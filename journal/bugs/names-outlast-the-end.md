# The next programme's `audio` is unavailable

**Found by** an independent test of the core, with real processes.

**How it showed.** A German programme started 1.5 s after an English one had ended. Its `audio` never played.

**Cause.** Names were kept for 2 to 3 s after the last source, and `ended` came after 0.4 s.

**Fix.** A source gives up its names as it finishes.

**Test.** `TestTheNextProgrammeHasItsOwnNamesAtOnce` in `internal/core`.
