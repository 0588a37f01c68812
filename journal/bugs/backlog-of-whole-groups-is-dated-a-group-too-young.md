# A backlog of whole groups without timestamps was dated a group too young

**Found by** a tester who read the fix for [whole groups that taught no pace](whole-groups-without-timestamps-teach-no-pace.md), on real processes.

**How it showed.** An undeclared lite-04 source sent each group when it was over. It stalled for 7 s, and then sent its backlog. With groups of 3 s, five of eight channels served one 4.5 to 5.8 s old.
Before that fix, such a backlog was dropped because it had no pace. With groups of 2 s, the last release has the bug too.

**Cause.** Such a group is born when it is due to be sent, which is a period after its first frame was made.

**Fix.** If the source's punctual groups come at once, one that is 0.9 s late or more is older by the rest of the period (`guess/held.go`). On the same processes, no group was then over the budget.

**Test.** `TestABacklogOfWholeGroupsWithoutTimestampsKeepsItsAge` in `internal/core`.

**Cost.** The newest group of a backlog can be dropped though it is just within the budget.
Groups that are less late keep their dates, so that uneven arrivals cost nothing. Their stated age leaves out the period, as for any source that is late from its first frame.

**What no relay can tell.** A source that makes all of a group's frames at the start of its period sends the same frames at the same times, and its late groups are now dated up to a period too old.
With groups of 2 s, it loses one more group of a backlog, and is dark for 20 s if it falls 1.5 to 3.5 s behind. One history needs such a group dropped and the other needs it served, and freshness wins.
Those cases of `TestSourcesAreDatedRightWhateverTheirFramesAndTimestamps` in `internal/core/ingress` are marked as expected to fail.

**Since each track has [one clock](../one-clock.md).** With media time such groups are dated rightly. With only a period, a group that comes at once is taken to have been held back, as a live source can't send ahead. The guess stays as it is for a track with no clock, which a secured mesh refuses.
