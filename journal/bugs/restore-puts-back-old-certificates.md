# The runbook's restore puts back old certificates

**Found by** an independent test of the operator's tools.

**How it showed.** Run `hitless certs lon --host edge.example.com` after the last backup. Restore the mesh's directory as the runbook says, and copy the credentials to the relays. Clients that use that name now fail their handshake.

**Cause.** The recipe lets a running relay's mesh file, authorities and token keys win, but keeps the backup's `relay.crt` and `relay.key`. So it would undo a renewal or a replaced key too.

**Fix.** The recipe takes every running relay's credentials.

**Test.** `TestTheRunbooksRestoreKeepsARelaysLaterCertificate`, in `test/e2e`.

**Cost.** The operator copies from each relay, not from one.
