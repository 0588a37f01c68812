# One viewer's long budget keeps the other viewers dark

**Found by** the check of the promises from outside.

**How it showed.** On a link of 1.3 times the bitrate, the only source stalled for 5 s and sent its backlog. Viewers with the default budget resumed after 3 to 4 s, or after 8 to 10 s if another viewer there had a budget of 30 s.

**Cause.** The edge asks for everything within the largest budget, and a link sends a feed's groups oldest first.

**Fix.** A request carries the smallest budget too. A link with a backlog leaves out old groups if they would make the live one miss that (`feed/backlog.go`).

**Test.** `TestALongBudgetKeepsNoOtherViewerWaiting` in the simulator, with a wide link and a lone viewer as controls.

**Cost.** Beside ordinary viewers on a narrow link, the viewer with the long budget skips those groups too. Mesh protocol 4.

**Not taken.** Asking only for the usual budget once a track plays would drop the backlog on wide links as well.
