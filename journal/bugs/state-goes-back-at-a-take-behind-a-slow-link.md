# State goes back at a take of a source behind a slow link

**Found by** the sweep with events, a line-up and takes, at seed 5550102.

**How it showed.** The standby's direct link had fallen to 2 kbit/s. After a take its pictures came by a detour, and the state went from 56 to its 53.

**Cause.** Another source's older state waits while a link is queued. This link carried no media, so nothing reported its queue.

**Tried.** Waiting also if the value was slow to come, or if its source's media came by a path that the state lacked. State still went back in 5 of 24,000 fresh runs, where the link slowed just after the value had crossed, or for over 30 s.

**Fix.** The ingress says twice a second that the state still stands (`Report.AsOf`). Another source's value waits until that word is from after the last change. The three guesses at a queue are gone, and so is the limit of 30 s.
That word allows for a source's backlog, so a failover to a late standby no longer takes the state back either (`TestStateWaitsForALateStandbyToCatchUp`).

**Test.** `TestStateDoesNotGoBackAtATakeOfASourceBehindASlowLink` and `TestStateDoesNotGoBackWhenALinkSlowsJustAfterAChangeOfSource` in `internal/check/sim`.

**Cost.** Two reports a second on each route of a watched state track, other than a catalog. Viewers keep the value that they have until such a report crosses the slow link. Through a relay of protocol 5 none does, and only the wait of 1.5 s applies.
