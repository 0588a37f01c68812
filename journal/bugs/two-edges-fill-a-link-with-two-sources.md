# Two edges fill a narrow link with a source each (open in part)

**Found by** a sweep of the simulator, seed 1160006999 with `-floor`.

**How it shows.** A link carries 1.9 times the channel, and has two edges behind it. The nearer is on the standby after a failover. A viewer joins the farther, and skips a group 6 s later, with no fault (P2).

**Cause.** Each edge ranks sources by itself, so the farther starts on the main source. Both copies are primary, and the link sheds one's groups.

**Fix.** The ranking alone fails, and reports don't say which source a link already carries. They do say where frames wait. So a cold edge leaves a route whose group is overdue at a link, for one that crosses it and has that group
(`startsUnqueued` in `splice/start.go`). Of 200 scenarios nearby, 120 failed and 11 do now. Without waiting until the group is overdue it was 2, but any brief queue could then start a joiner on the standby.

**Cost.** Such a joiner starts on a standby, and may be moved back later.

**Still open.** If the joiner comes while nothing waits at the link, its edge sees what it would behind a wide one, where it must take the cheaper source.

**Test.** `TestTwoEdgesBehindANarrowLinkDoNotFillItWithTwoSources` in `internal/check/sim`, with that case marked as expected to fail.
