# The runbook omits what ends HLS sessions and tokens

**Found by** an independent test of the operator's tools.

**How it showed.** The last step of replacing the authority gave 401 to a player with a session of 4 hours. And after going back a release, a relay
refused tokens with a claim that it did not know, though the runbook said that tokens stay as they are.

**Cause.** A session is sealed with the issuing relay's certificate, so it ends with that certificate's authority. An unknown claim refuses a token.

**Fix.** Both are as they must be: whoever has the old authority's key can seal a session, and a misspelt claim would widen a token. So the steps were
wrong. The runbook now drops a key that is only lost once the sessions have run out, and lists newer claims under `ignored-claims` before going back.
No test shows a change of wording.
