# A take that is held up before its reading undoes a later one

**Found by** an independent test of the operator's tools.

**How it showed.** One operator's `hitless take` waits 3 s on its way to the admin port, as in a stalled tunnel. Another operator takes the other source meanwhile, and every relay confirms that. The first command then succeeds, and replaces it. A short pause of the relay sometimes does the same.

**Cause.** The fix for [a take that timed out](timed-out-take-applies-later.md) covers only the second request. If the reading is what waits, it returns the later take, and `status.Stamp` goes one above that.

**Fix.** The command and the page don't go above a take whose stamp lies within their own wait. The relay then refuses theirs, and names the later one.

**Test.** `TestATakeWhoseReadingWasHeldUpGivesWayToALaterOne`, in `internal/clients/adminclient`.

**Cost.** If the other operator's clock is ahead by more than what was left of the wait, the earlier take still wins.
