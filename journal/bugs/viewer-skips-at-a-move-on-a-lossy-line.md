# A viewer skips a group, or resumes late, when it moves on a lossy line (open)

**Found by** the check of the promises from outside.

**How it shows.** Eight library viewers of a lone source have lines of ten times the bitrate, 80 ms and 1% loss. Their relay pauses twice.

| Tracks | Groups skipped in three drills | In the last release | Drills that broke P2 | In the last release |
|---|---|---|---|---|
| One | 3, 2, 3 | None | 2 | 0 |
| Six | 16, 17, 3 | None | 3 | 3 |

**Cause.** Not traced. A second source, or a budget of 4.5 s, removed the skips. So they are probably the cost of [the doubt about a lone source's age](groups-over-budget-after-the-earlier-source-has-gone.md), which holds back 0.5 s for P3.
With six tracks the viewer asks the next relay 2.4 s after the fault, and the groups don't all cross the line in the time that is left.

**Test.** `go test ./test/e2e -v -run TestDrillAViewerOnAModestLineMovesInTime/lossy-move -lines` is marked as expected to fail.

**Left to try.** No fix has been tried. The doubt could be dropped for a source that the mesh knows never had a partner.
