# State goes back at a take of a source behind a slow link

**Found by** the sweep with events, a line-up and takes, at seed 5550102.

**How it showed.** The standby's direct link had fallen to 2 kbit/s. After a take its pictures came by a detour, and the state went from 56 to its 53.

**Cause.** Another source's older state waits while a link is queued. This link carried no media, so nothing reported its queue.

**Fix.** It also waits if it was slow to come, or if its source's media comes by a path that the state lacks. Either rule alone left the fault.

**Test.** `TestStateDoesNotGoBackAtATakeOfASourceBehindASlowLink` in `internal/check/sim`.

**Cost.** Viewers keep the value that they have until a newer one crosses that link, or for 30 s.
