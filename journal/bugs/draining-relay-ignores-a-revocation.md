# A draining relay ignores a revocation

**Found by** a tester of the operator's tools.

**How it showed.** A token was revoked just after its relay got SIGTERM. Its source listed no other relay, so it held the drain open and stayed on the air for 29 s.

**Cause.** The relay stopped following its files when the drain began.

**Fix.** It follows them, and SIGHUP, until it exits.

**Test.** `TestADrainingRelayStillRevokes`.

**Cost.** None. A change of `drain-timeout` doesn't apply to a drain that has begun.

**Tried.** Nothing else.
