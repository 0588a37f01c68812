# A flapping source without a fixed name is never damped

**Found by** a review of the core, before the fixes began.

**How it showed.** 50 flaps cost 101 route updates, against 7 for a named source, and it ranked first whenever it was there.

**Cause.** History was kept by name, and each connection had a new one.

**Fix.** A source with no name gets that of the one that was last lost at its ingress, with its channel and cost. One that brings a new name takes over that one's history.
A clean exit leaves nothing to take over, so short runs in a row still end in `ended`.

**Test.** `TestFlappingSourceIsDampedWhateverItsName` in `internal/core`.

**Cost.** A real replacement for a flapping source ranks last for 20 s. Each new name still costs its route updates.
