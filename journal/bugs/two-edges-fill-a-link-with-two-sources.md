# Two edges fill a narrow link with a source each (open)

**Found by** a sweep of the simulator, seed 1160006999 with `-floor`.

**How it shows.** A link carries 1.9 times the channel, and has two edges behind it. The nearer is on the standby after a failover. A viewer joins the farther, and skips a group 6 s later, with no fault (P2).

**Cause.** Each edge ranks sources by itself, so the farther starts on the main source. Both copies are primary, and the link sheds one's groups.

**Tried, and undone.** Reports don't say which source a link already carries, but they do say where frames wait. So a cold edge left a route whose group was overdue at a link, for one that crosses it and has that group.
Of 200 scenarios nearby, 11 failed in place of 120. But a lone joiner behind a narrow link sees the same, and then skipped a group with no other fault. That broke four of 6,000 seeds of `-narrow`, and about half of the scenarios near each.

**Test.** `TestTwoEdgesBehindANarrowLinkDoNotFillItWithTwoSources` in `internal/check/sim` is marked as expected to fail. The simulator's `joiner-behind-a-narrow-link-keeps-its-source` is one of those four.
