# Two edges fill a narrow link with a source each (open)

**Found by** a sweep of the simulator, seed 1160006999 with `-floor`.

**How it shows.** A link carries 1.9 times the channel, and has two edges behind it. The nearer is on the standby after a failover. A viewer joins the farther, and skips a group 6 s later, with no fault (P2).

**Cause.** Each edge ranks sources by itself, so the farther starts on the main source. Both copies are primary, and the link sheds one's groups.

**Not tried.** A joiner's edge could start on the source that a narrow link already carries. Reports don't say that.

**Test.** `TestTwoEdgesBehindANarrowLinkDoNotFillItWithTwoSources` in `internal/check/sim` is marked as expected to fail.
