# A viewer is never told of its token's expiry while one relay is away

**Found by** a tester who read [the fix for refusals that would pass](refusal-that-would-pass-ends-a-watch.md), in the library's model. It came with that fix, and never was in a release. It has not been run on real processes.

**How it showed.** A viewer listed four or more relays, and its token expired. If its own relay was silent, and it was in a crowd or its channel was off the air, it stayed `unavailable` and went on dialling.
A Go viewer that was waiting for an ended channel did the same if any relay was down. Three rejections had ended both.

In a second, older case, one of two relays refused a token for a moment while the channel was off the air. A later refusal by the other ended the watch, though the first had taken the token since.

In a third, the only relay that took the token paused for 4 s while the channel was off the air. That ended the watch if the pause covered the deadline. A test for the fix of the first case found it.

**Cause.** Rejections by only some relays are judged at a deadline. A silent relay that had once answered passed for one that takes the token, and nothing set the deadline again, or at all after `ended`. And only a group made a viewer forget a rejection.
A silent relay counted for as long as its connection was kept: for good in a crowd, and otherwise for only 3 s.

**Fix.** In both libraries, once three relays reject a token, each further rejection sets the deadline unless a relay has taken the token. A relay that gives its reason for having no groups is no longer a rejecter.
A silent relay that had taken the token counts until 8 s after it was last heard, whether or not its connection is kept, and the deadline is set again for then.

**Tests.** `TestAnExpiryIsReportedThoughOneRelayIsAway`, `TestARejectionIsForgottenOnceThatRelayTakesTheToken` and `TestALongerPauseOfThatRelayEndsNoWatchEither` in `internal/policy/move`, whose traces the browser library replays.

**Cost.** A viewer whose own relay is silent can say `unavailable` before it reports the expiry. If the only relay that takes a token is silent for about 8 s while three others reject it, the watch can end: that looks the same as an expiry beside a dead relay.

**Tried, and undone.** Not counting a silent relay once three have rejected the token. A reader found that a pause of 1 s at the only relay that takes the token then ended the watch, at 4 of 40 moments.
`TestAPauseOfTheOneRelayThatTakesTheTokenEndsNoWatch` holds that.
