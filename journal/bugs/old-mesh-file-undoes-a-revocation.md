# One relay with an old mesh file undoes a revocation for the rest

**Found by** an independent test of backup and restore.

**How it showed.** Revoke a source's token, or remove a relay, and then restore one relay from an older backup. The token published there, and every relay's viewers got that source. The removed relay linked there, and could take a source for the whole mesh. No status showed that the files differed.

**Cause.** A relay applied its revocations only to its own connections, and believed whatever came through a listed relay.

**Fix.** The two kinds need different cures. A revoked token is a stated fact, but "my file lacks that relay" is true both of one that was removed and, at the restored relay, of one that was added.

- Relays state their revoked tokens, and each honours all that are stated in its reach (`route/charter.go`). So the restored relay itself refuses the token, for sources, viewers and operators alike.
- Each relay shuns those that its own file lacks (`route/shun.go`): their sources, last words and takes, paths through them, and their place in its site. It still passes all that on, so a restored relay in transit hides no new relay from the rest.
- A take from before a removal must still reach a relay with an empty disk. A peer that shuns the take's relay, and holds the take anyway, vouches for it.
- Each relay states a digest of its relays and revocations. Status, a metric and an alert show a difference.

**Test.** `TestOneRelayWithAnOldMeshFileUndoesNoRevocationForTheRest`, and `route/shun_test.go`.

**Cost.** A relay that is added serves only the relays whose files list it. A token stays revoked until no relay in reach lists it. Each relay holds 16 bytes more for each revoked token.

**Considered.** Naming the token and key in each source's record would cover a retired signing key too. But a relay may have keys that no other has, and its sources would then go dark. Cutting unlisted relays out of the graph is simpler than shunning, but a restored relay in transit would stop following a new ingress for those behind it. Neither was built.

**Second fix.** An old `token-keys.json` brought back a retired key, which could not be told from a key of that relay's own. `hitless certs` knows the difference, as it removes the key from the copies. It now lists its fingerprint under `retired` in the same file, and relays state that list with their revoked tokens. A list in the mesh file would have been one more step, and older relays refuse a key that they don't know there. To infer it from a key that one relay's file has lost was rejected: one wrong copy would take the whole mesh off the air. The tests are `auth/retired_test.go`, and `TestARelayWithOldTokenKeysGivesTheRestNoSourceOfARetiredKey`, which now retires the key as the runbook says.

**Still open.** A restored relay that is cut off knows only its own revocations. One that has obeyed a removed relay's take keeps it, and vouches for it once it has today's file, until the next take. Records still follow the cheapest tree, so if a removed relay is on it and has a source of the same name, a listed source's last word can be missed. That holds back `ended`, and never brings it. `TestARemovedRelayHidesNoLastWordOfAListedSource` is marked as expected to fail.
