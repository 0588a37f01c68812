# The runbook's restore gives every relay one relay's own token keys

**Found by** an independent test of the operator's tools.

**Open.**

**How it shows.** A partner's key has been added to one relay's `token-keys.json`, as docs/configuration.md allows. After a restore that goes by that relay, the others take the partner's tokens too.
If that relay's copy of the mesh's key has a `scope` that allows only watching, every relay gets the scope. Both publishers are then closed and exit, and the channel is dark. `hitless certs` mentions neither change. dcde4000 has no such recipe.

**Cause.** The recipe copies `relays/lon/token-keys.json` over the mesh's file, and `Mesh.Share` carries that to every relay. It treats `ca.crt` in the same way.

**Test.** `TestTheRunbooksRestoreGivesNoRelayAnothersOwnKey`, in `test/e2e`, is expected to fail.
