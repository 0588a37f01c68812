# No revocation applies while the mesh file keeps changing

**Found by** a tester of the operator's tools. The last release has it too.

**How it showed.** A script added revocations once a second, each time renaming a whole file into place. A revoked source stayed on the air for all 30 s, with no alarm.

**Cause.** A relay reloaded only when two looks, a second apart, found the same bytes.

**Fix.** When two looks in a row find a change, a file that ends in three dots is loaded. From any other the relay takes only the revocations, and not one in which the file stops.
A tester who read this fix found that a slow copy, caught within `user-12`, otherwise closed the sessions of `user-1`.

**Tests.** `TestAFileThatKeepsChangingStillRevokes` (test/e2e), `TestTheStartOfARevocationIsNoneWhileItsFileGrows` and `TestWatcherReportsTheUndoingOfEditsThatNeverSettled`.

**Cost.** While a file keeps changing, a certificate that is replaced before its key can raise `hitless_reload_failed` for a second. The other changes in a file with no end mark still wait until it settles.
