# A drained viewer asks only its full successor

**Found by** an independent test of crowds.

**How it showed.** Of three edges, one was full and one empty. When the third drained, up to four viewers asked the full one six times and never the empty one, so the drain timed out.

**Cause.** A search preferred any open connection whose rest was over. While the old relay still serves, tries are further apart than that rest.

**Fix.** While a subscription has a leg, a connection that was already tried goes after the relays that can be dialled, in both libraries. Doing so without a leg too was tried first: a refused crowd then asked 9 questions each, and its test allows 6.

**Tests.** `TestAViewerWhomItsSuccessorRefusesLeavesADrainingRelayForAnother` in `internal/policy/move`, whose trace the browser library replays.
