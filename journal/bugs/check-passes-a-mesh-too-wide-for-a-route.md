# `hitless check --strict` passes a mesh that is too wide for a route

**Found by** a tester of access and operations.

**How it showed.** It passed a ring of 70 relays, though a route may have 32.

**Cause.** It looked only for what would split the mesh.

**Fix.** It warns if the shortest way between two relays is too long.

**Test.** `TestAMeshThatIsTooWideForARouteGetsAWarning` (internal/daemon/config).

**Cost.** None.

**Tried, and left.** It judges the whole mesh, and not how long routes get once a relay is lost.
