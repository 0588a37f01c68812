# A restore drops a token key that was copied as `hitless certs` says

**Found by** an independent test of the relay's guards and the operator's tools.

**How it shows.** `hitless certs --new-token-key` says "Copy token-keys.json to every relay". Do that, back up, and later restore by the runbook. The key leaves the mesh's `token-keys.json`, though the backup and every relay have it. The command exits with 0, and says that it left the key at each relay. A relay that gets new credentials then refuses that key's tokens, which the runbook says stay valid.
If the first key was retired in the same way, the restore fails for every relay, with "choose another relay". Both pass if whole directories were copied.

**Cause.** The relays still have their first `copied.json`, and the recipe copies it over the backup's. `copies.shared` takes whatever that file lacks for a relay's own.

**Fix.** A key that `copied.json` lacks is the mesh's if every relay has it, and it is in the backup or has the form that hitless writes.

**Cost.** A key of that form that was added by hand at every relay becomes the mesh's. One that only some relays have stays theirs, since it may be a retired key that was put back.

**Test.** `TestTheRunbooksRestoreKeepsAKeyThatWasCopiedAlone`, in `test/e2e`.
