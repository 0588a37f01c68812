# A relay that is dropped from the mesh file in mid-handshake keeps its link

**Found by** a tester of access and operations.

**How it showed.** A peer finished TLS, and sent its hello after the reload that dropped it. It was linked until some later reload. A hello may be 24 s late, so the holder of a stolen key could always have one waiting.

**Cause.** The list of relays was checked only in TLS, and `Expel` saw only the links that were installed.

**Fix.** The link manager keeps `Expel`'s test, and applies it under the lock that installs a link. A reload sets it before it dials new peers, so a relay that is listed again is not refused.

**Test.** `TestAnExpelledPeerThatHasPassedTLSGetsNoLinkUntilItIsListedAgain` (internal/session/link).

**Cost.** None.
