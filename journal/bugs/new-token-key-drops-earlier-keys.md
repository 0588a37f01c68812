# `certs --new-token-key` drops every earlier key

**Found by** an independent test of the operator's tools.

**How it showed.** `token-signing.json` and `token-keys.json` were moved to where the manual keeps them. `hitless certs --new-token-key` then left each relay with the new key alone, which disconnected every source and viewer.

**Cause.** `Mesh.AddTokenKey` took a directory without those two files for a new mesh.

**Fix.** Only an unfinished `Init` may start a key set. Otherwise the command asks for a relay's copy, and changes nothing. A signing key that hitless did not make is copied to `token-signing.before-ID.json` before it is replaced.

**Test.** `TestANewTokenKeyDropsNoEarlierOne` in `internal/cli`.
