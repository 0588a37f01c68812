# Idle sessions that once watched never give way

**Found by** an independent test of the transports.

**How it showed.** 466 sessions of one token with one seat each subscribed, cancelled and stayed. They took all of a relay's files, and a newcomer was refused.

**Cause.** A session counted as in use for ever once it had been admitted, and left the list of those that may be closed.

**Fix.** It is in use while it has a subscription that a token would count, while it is parked as a spare, or while the channel that it was watching is unavailable. It rejoins the list when that ends.

**Test.** `TestASessionIsInUseOnlyWhileItWatchesOrItsChannelIsDown` (internal/session/viewer), and `TestFloodOfSessionsThatOnceWatchedLeavesFilesForOthers` (test/e2e).

**Cost.** None that is known.

**Tried, and left.** Going only by a seat that is held now would let newcomers push out a whole audience during an outage.
