# Segments of several groups without timestamps never play (partly open)

**Found by** a tester who read the fix for [backlogs that nothing dates](opening-backlog-is-dated-before-its-end.md). It was never in a release.

**How it showed.** An undeclared lite-04 source sent three groups of 1 s together, every 3 s. Viewers got none of them.

**Cause.** Groups that come out of a silence together are dropped while no pace is known, and teach none. Such a source sends nothing else.

**Fix.** If the silence before was as long, within a quarter, the groups are a segment (`noteBlindBacklog` in `guess/opening.go`). They are all dated at the start of the silence.

**Test.** `TestSegmentsOfSeveralGroupsWithoutTimestampsPlay` in `internal/core`.

**Cost.** A budget that is shorter than a segment gets none of it.

**Still open.** Segments that take 20 ms or more to come lose many groups, and those cases of the test are marked as expected to fail.
With real processes, 5 of about 50 groups came, where none did before the fix and 8 with the last release. The first segment after a silence is dropped, since it arrives just as a backlog does, and a viewer who waits meanwhile may be told `unavailable`. The test allows for that. Segments of uneven length were not reached.

**Tried.** Exempting a segment's groups from the rules of an opening burst (`Datable`). One run with real processes then gave 48 groups, but the marked cases still lost 19 of 49, for a cause that was not traced.
