# A backlog teaches a young track its pace, and the live source then looks slow (partly open)

**Found by** a tester of the fixes for undeclared sources, who drew stalls and lines for a source without timestamps. It was seen in virtual time, in 2% of 3,000 draws.

**How it showed.** The uplink stalled in a track's second or third group, and then carried the backlog at 2 to 20 times its usual pace. Live groups were dated up to 30 s early, for about 50 s.

**Cause.** The backlog's groups were even, and outnumbered the others, so their length became the period. Live groups then passed for those of a source that is falling behind, which takes 20 s to believe and 20 s more to forgive.

**Fix.** Until a track is steady, a group that is over a tenth shorter than those before a silence teaches nothing while that silence is owed. Nor does the group that holds the first silence (`paysOff` in `guess/early.go`).

**Test.** `TestASourceWithoutTimestampsIsLiveOnceItHasCaughtUp`.

**Cost.** None was seen.

**Still open.** If the first group was under way when it was asked for, and the line is thin, that group is hurried too, and no group has shown the real length. Live groups are then dated 1 to 5 s early, in 4 of those 3,000 draws.
`TestASourceWhoseFirstGroupsAreAllHurriedIsLive` is marked as expected to fail.
In its draw, the one live group that is misdated is that in which the backlog ends. The next shows the real length, and is dated rightly.

**Tried.** Taking the length from the last quarter of a group whose frames slow down by half. That test then passes, and 1,000 other draws are as before. It was not kept: a line that slows within a group, with
some of the backlog still to come, sends just the same frames at the same times, and its group would be dated seconds too young. No earlier group has shown the real length, so nothing tells the two apart.

**Since each track has [one clock](../one-clock.md).** With media time, what is marked above passes in `TestWithMediaTime`. It stays open only for a track with no clock, which a secured mesh refuses.
