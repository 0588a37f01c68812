# A new token key revokes every token after an incomplete restore

**Found by** a tester of the operator's tools.

**How it showed.** A mesh directory was restored without its top-level `token-keys.json`. `hitless certs --new-token-key` exited with 0, and gave every relay a set with only the new key.

**Cause.** A missing set was taken for a new mesh.

**Fix.** It refuses if there is a signing key, and says to copy the file from a relay.

**Test.** `TestANewTokenKeyDoesNotReplaceASetThatIsMissing` in `internal/auth`.

**Cost.** None. `hitless certs` still says `kept` for a relay whose key is missing, since an operator may have moved that to the relay. `hitless check --name` finds it.
