# A viewer with a short budget stays dark on a source that the others can use (open)

**Found by** a tester of the operator's tools.

**How it shows.** Groups last 2 s, the standby trails by 0.6 s, and one viewer has a budget of 2.5 s beside another with 4 s. The main source crashes and comes back.
The first viewer is told `unavailable`, and gets its next group 13 to 17 s after main is back. If it is the cheaper source that trails, by under 650 ms, it gets nothing for as long as that lasts.
`hitless status` shows no risk for it.

**Cause.** A track's viewers at an edge share one splice, and so one source. The splicer keeps to its hold and its ranking for the viewers that it can serve.

**Test.** `TestAShortBudgetAmongLongerOnesIsServedAsSoonAsMainIsBack` in `internal/core`, expected to fail.

**Tried.** Moving the track for the shortest budget [made the other viewers skip](one-short-budget-moves-every-viewer.md). No rule for one splice serves both: a source that has just come back may fail again,
the short budget needs it now, and the others need it left alone. A second splice for such viewers would, at the cost of a second copy on the links. That has not been tried.
