# The player loses the last group of a language that the standby lacks

**Found by** an independent test of the clients.

**How it showed.** The main source finished cleanly. In three runs of four the player lacked the last 2 s of its German, which `hitless watch` had.

**Cause.** The standby's catalog can overtake that group, and the player closed the watch of a track as soon as it was not listed.

**Fix.** Such a watch is kept for the budget, unless another track takes its place.

**Test.** "of a language play to its end, though the catalog that lacks it comes first", in `web/test/player.test.ts`.

**Cost.** A subscription for 4 s more.
