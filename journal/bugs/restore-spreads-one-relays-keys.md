# The runbook's restore gives every relay one relay's own token keys

**Found by** an independent test of the operator's tools.

**How it shows.** A partner's key has been added to one relay's `token-keys.json`, as docs/configuration.md allows. After a restore that goes by that relay, the others take the partner's tokens too.
If that relay's copy of the mesh's key has a `scope` that allows only watching, every relay gets the scope. Both publishers are then closed and exit, and the channel is dark. `hitless certs` mentions neither change. dcde4000 has no such recipe.

**Cause.** The recipe copies `relays/lon/token-keys.json` over the mesh's file, and `Mesh.Share` carries that to every relay. It treats `ca.crt` in the same way.

**Fix.** The recipe runs `hitless certs --restore-from lon`. That reads lon's `copied.json`, which says which keys and authorities came from the mesh, and in what form. An entry that lon has edited is taken from another relay or the backup. One that no relay has any more stays out. Without `copied.json`, an entry must be in the backup, or at every relay in the form that hitless makes.

**Why a flag.** Keeping the backup's files would remove every later key from the relays, and bring back retired ones. Shell commands can't tell a relay's own key from the mesh's.

**Test.** `TestTheRunbooksRestoreGivesNoRelayAnothersOwnKey`, in `test/e2e`, follows the runbook as written. `TestRestoreGivesBackWhatTheMeshLastShared`, in `internal/auth`, has the other cases.
