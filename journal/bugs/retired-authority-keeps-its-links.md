# A relay whose authority was removed stays linked

**Found by** an independent test of the operator's tools.

**How it showed.** After its authority left `ca.crt`, a relay could still take a source for the whole mesh.

**Cause.** A peer's certificate was checked only in the handshake.

**Fix.** Each link's is checked again at every reload, and every 10 s for its expiry.

**Test.** `TestALinkEndsWithItsPeersCertificate` (internal/session/link).

**Cost.** A mesh whose certificates expire now loses its links then, and not at their next reconnect.
