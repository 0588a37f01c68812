# A recorder misses a revocation, or obeys half a mesh file

**Found by** an independent test of the recorder.

**How it showed.** One edit named a new certificate and revoked a token, and the certificate came 5 s later. The recorder served the token for good. It also served one that half a file had lost.

**Cause.** It had a reloader of its own, which lacked two of the relay's rules.

**Fix.** Both now use `daemon/trust`, and the recorder's is deleted.

**Test.** `TestARecorderFollowsItsFilesAsARelayDoes`. **Cost:** SIGHUP now reloads a recorder that has `--config`, where it ended it.
