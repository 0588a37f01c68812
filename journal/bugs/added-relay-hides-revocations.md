# A restored relay accepts revoked tokens if a relay has been added since

**Found by** an independent test of the relay's guards and the operator's tools.

**How it shows.** Add relay `y`, revoke a token, and restore `c` with the file from before both. In some starts `c` accepts the token, though it is linked to two relays that revoke it. The token publishes there, and the other relays' viewers get that source. The runbook says that `c` "still refuses the tokens that any relay in its reach revokes". It does if its file lists `y`.

**Cause.** In `reviewCharters`, only the relay with the lowest id among those of one digest states the revocations, and `c` skips the relays that it shuns. If `y` has drawn the lowest id, `c` hears of none. So the chance is the share of the relays that are new.

**Fix.** A relay also states its revocations while it is linked to one with another digest. A link needs both files to list both ends, so that relay heeds it.

**Considered.** Heeding a shunned relay whose digest a listed one shares. A removed relay could then revoke tokens.

**Cost.** More copies of the list while files differ. The restored relay has it a round trip after it has stated its own digest.

**Test.** `TestARestoredRelayLearnsRevocationsWhicheverRelayItLacks`, in `test/e2e`.
