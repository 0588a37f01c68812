# A lone source that returns late loses groups 20 s afterwards

**Found by** the developer who was fixing a related bug.

**How it showed.** An encoder restarted 1.75 s late. Its groups were delivered 3.5 s old, and then two to four were dropped with no new fault.

**Cause.** Only its earlier life had been seen on time. When the edge forgot that, it allowed 0.5 s for a source whose lead was unknown, which made the groups stale.

**Fix.** A source that never had a partner need be seen on time only once.

**Test.** `TestALoneSourceThatReturnsLateLosesNoMoreGroups` in `internal/core`.

**Cost.** None.
