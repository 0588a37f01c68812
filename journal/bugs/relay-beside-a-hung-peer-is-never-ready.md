# A relay that starts while its only peer hangs never becomes ready

**Found by** an independent test of the operator's tools.

**How it shows.** Pause one of two relays, and restart the other. It stays `starting`, and refuses takes.

**Cause.** A dial in its TLS handshake counted as an answer. A hung relay's kernel accepts every connection, so one always was.

**Fix.** Unfinished handshakes count only for 6 s. A peer that needs 5 s for one is still waited for.

**Test.** `TestPeerThatNeverFinishesAHandshakeStopsCountingAsAnswering` in `internal/session/link`.
