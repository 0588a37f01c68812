# The player shows part of a late group when its budget is long

**Found by** an independent test of the clients.

**How it showed.** With `budget="8000"`, a lone source stalled for 4 s and sent its backlog. The player had every group in time, and showed 21 of one group's 50 pictures.

**Cause.** The playhead went back for the late group. The next, which came with it, found the lag more than a buffer over the usual one, and jumped forward. With the default budget the lag can't grow that far.

**Fix.** A player of whole groups jumps forward only to keep its budget. Otherwise it eases back, by 0.5%.

**Test.** "every group is shown whole after a stall of ...", in `web/test/player-clock.test.ts`.

**Cost.** It takes 200 s to regain each second of a stall.

**Not chosen.** Leaving out whole groups would regain the time at once. But whoever sets a long budget has asked for pictures rather than freshness.
