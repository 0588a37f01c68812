# The documented copy leaves a mesh file that the service cannot read

**Found by** a tester of access and operations.

**How it showed.** With `umask 077`, `mesh.yaml` has mode 600. The documented `tar` kept that and the operator's user id. The same page said that a relay is ready after 3 s without an answer, but one whose peers were all paused was not ready after 40 s.

**Cause.** `chown` covered only `relays`. An accepted TCP connection counts as an answer, so that a relay does not report ready with no routes while its peers are merely busy.

**Fix.** The steps give the mesh file to the service's user too, and the sentence on readiness says what counts.

**Test.** None: only docs/deployment.md changed.

**Cost.** None.
