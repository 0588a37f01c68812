# One relay with old keys stops a source, or a viewer, whose own relay restarts

**Found by** a tester of access and operations.

**How it showed.** A source listed a and b, and b lacked the new key. When a restarted, the source exited as refused. A viewer did the same if a was away for 8 s.

**Cause.** A second rejection by one relay was final for a publisher, and a rejection by every relay within reach for a viewer.

**Fix.** Once a relay has taken the token, a publisher needs three different relays to reject it, or all of a shorter list. A viewer needs that too, or the relay that last served it.

**Test.** `TestOneRelayWithOldKeysDoesNotStopAPublisherWhoseRelayRestarts` in `client`, and `TestOneRelayWithOldKeysDoesNotEndAWatchWhoseRelayRestarts` in `internal/policy/move`.

**Cost.** A client whose token has really expired keeps asking, every 4 to 8 s, while the relay that could settle it is down.
