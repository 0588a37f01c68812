# Segments of several groups without timestamps never play (partly open)

**Found by** a tester who read the fix for [backlogs that nothing dates](opening-backlog-is-dated-before-its-end.md). It was never in a release.

**How it showed.** An undeclared lite-04 source sent three groups of 1 s together, every 3 s. Viewers got none of them.

**Cause.** Groups that come out of a silence together are dropped while no pace is known, and teach none. Such a source sends nothing else.
A developer who traced that found three more causes. The first group of a segment passed for an opening burst. After 30 s the track passed for single frames of sound, and each silence was added to its age.
And a source that fell behind passed for punctual from its third late segment on.

**Fix.** If the silence before was as long, within a quarter, the groups are a segment (`guess/segment.go`). They are all dated at the time when the segment before was due.
A longer wait counts as lateness until the numbers make it up, or for 20 s. The rules for opening bursts and for single frames leave segments alone.

**Tests.** `TestSegmentsOfSeveralGroupsWithoutTimestampsPlay` and `TestSegmentsWithoutTimestampsKeepTheirAgeWhenTheirSourceFallsBehind` in `internal/core`.
Of 385 random runs with segments of 3 s or more and a stall or a lag, 104 had an old group, and now 33 do. The later fixes were tested only in virtual time.

**Cost.** A budget that is shorter than a segment gets none of it. The first segment after a silence is dropped, since it arrives just as a backlog does, and a viewer who waits meanwhile may be told `unavailable`.
Sound that comes in spurts, with numbers that stand still between them, can pass for segments while no pace is known. Of 600 such runs, 15 had fewer groups after the later fixes, and 6 had more.

**Still open**, and not reached.

- Segments up to 2.5 s apart, and those whose frames come 8 ms or more apart, are dated by their arrival, and are served over the budget if their source stalls or falls behind. The second test's case of 2 s is marked as expected to fail.
- Segments that take 0.4 s to come lose over half of their groups in the first 25 s, for a cause that was not traced. That case of the first test is marked.
- A segment whose length differs from the last by over a quarter is dropped.

**Since each track has [one clock](../one-clock.md).** With media time, what is marked above passes in `TestWithMediaTime`. It stays open only for a track with no clock, which a secured mesh refuses.

**Tried.** No [removal of one branch](../unavoidable-breaches.md#removing-a-guess) of the guess mends what is open without breaking another test.
