# One relay with an old mesh file undoes a revocation for the rest

**Found by** an independent test of backup and restore.

**How it shows.** Revoke a source's token, or remove a relay, and then restore one relay from an older backup. The token publishes there, and every relay's viewers get that source. The removed relay links there, and can take a source for the whole mesh. No status shows that the files differ.

**Cause.** A relay applies its revocations only to its own connections. A source's record does not name its token, and routes and takes that come through a listed relay are believed.

**Open.** No fix has been tried. `TestOneRelayWithAnOldMeshFileUndoesNoRevocationForTheRest`, in `test/e2e`, is expected to fail.

**What a fix must allow for.** "My file lacks that relay" is true both of a relay that was removed and, at the restored one, of a relay that was added. Ignoring an unlisted relay's takes would also lose those that it made before its removal, at any relay that starts with an empty disk. A source's health record could name its token, but comes up to 2 s after its route.
