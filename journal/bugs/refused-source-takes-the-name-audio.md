# A refused source binds the name `audio` to its language

**Found by** an independent test of the core, with real processes.

**How it showed.** A German source was refused. The right one started next, in English, and its `audio` was unavailable.

**Cause.** The refused source's health record reached the mesh, and its loss then kept the names that it had bound.

**Fix.** A source [on trial](../trial-of-a-source.md) has no health record.

**Tests.** `TestNoOtherRelayHearsOfASourceInTheWrongFormat` in `internal/core`.

**Cost.** None of its own.
