# A joiner got an older cue after a newer one

**Found by** the recorded check, in three runs of ten.

**How it showed.** A viewer with a budget of 8 s got the cues of the last 4 s, and then those before them, with raised numbers. A break's end could come before its start.

**Cause.** A library asks what a track is just before it subscribes, and that request starts the track with the default budget. The edge delivered what was fresh by that at once. Cues were exempt from the rule that nothing from before a viewer came is given after a later event.

**Fix.** The exemption is gone, at the edge and in both libraries. A track of cues waits 150 ms before its first, so that the past comes whole and in order.

**Tried.** The rule alone lost the four older cues. A wait for long budgets only never began, since the budget was not yet long.

**Tests.** `TestAJoinerWithALongBudgetGetsPastCuesInOrder` in `test/feeds`, and one in `web/test/ledger.test.ts`.

**Cost.** A joiner with a long budget gets no cues from before a track that has only just started for shorter ones. Groups restate the breaks that are on.
