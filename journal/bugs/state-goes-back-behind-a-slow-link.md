# State goes back behind a slow link

**Found by** the sweep with events, a line-up and takes, at seed 1250073.

**How it showed.** Behind a link with 90% of the channel's rate, the lead changed, and a score went back by 5 s.

**Cause.** The link had held up the other source's state, and its reports with it. So its old value looked like the one in force.

**Fix.** Another source's older value waits while any of the channel's tracks has met a queue in the last 4 s, for up to 30 s. A catalog doesn't, since it must describe the media.

**Test.** `TestStateThatASlowLinkHeldUpDoesNotReplaceANewerValue` in `internal/check/sim`.

**Cost.** On such a link, an older value that really is in force comes later.
