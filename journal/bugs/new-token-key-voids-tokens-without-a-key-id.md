# A new token key voids every token that has no `kid`

**Found by** a tester of the operator's tools.

**How it showed.** A backend signed tokens with a JWT library that writes no `kid`. After `hitless certs --new-token-key`, open sessions stayed and nothing warned. At the next rolling restart both sources were refused and exited.

**Cause.** A token or key without a `kid` matched only while there was a single key.

**Fix.** Each key of the token's `alg` is tried, unless both have a `kid` and they differ (`parse` in internal/auth/token.go).

**Test.** `TestATokenWithoutAKeyIDOutlivesANewKey`. The tester's rolling restart now harms nobody.

**Cost.** A token without a `kid` costs up to one signature check for each key, and every token is parsed once more.

**Tried.** Nothing else. Refusing such tokens from the start would have broken those that work today.
