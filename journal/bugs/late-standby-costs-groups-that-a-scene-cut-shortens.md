# A late standby costs viewers every group that a scene cut shortens

**Found by** a tester of the core. 9e1a9ae has it too.

**How it showed.** An undeclared pair cut 2 s groups, and now and then one of 0.4 to 0.9 s. While the standby lagged by 3 s, viewers of the healthy main source lost each short one.
With no fault, two groups of 200 ms cost the full one before them, if the played source trailed the other.

**Cause.** The edge held a short group for up to 2.9 s, in case the other source had more of it. Meanwhile it dated the group a whole period before the next, so the wait ended with a group that seemed stale.

**Fix.** A source's earlier groups keep the births that it gave them, where counting back by the period says earlier. A source that has gone on with the next group was not stopped, so only a copy that is in step is then waited for.
A tester who read that fix found that a standby which lagged by 1 to 2 s still held such a group up for as long, since its copy was on its way. Playback stopped for up to 3.5 s.
That copy is now waited for only if it has got further than the short one, or the short one's timestamps leave a hole before the next group.

**Tests.** `TestALateStandbyCostsNoGroupThatASceneCutShortens`, `TestAStandbyThatIsLessThanAGroupLateHoldsUpOnlyAGroupThatLacksFrames` and `TestQuickSceneCutsDoNotCostTheGroupBeforeThem` in `internal/core`.

At first any next group ended the wait, even one that began a period later. Two of 100,000 mixed seeds then got a cut group that the other source was about to send whole.
The next group must now follow at once (`runsInto`), which the simulator's `cut-group-waits-for-a-source-of-whole-groups` holds.

**Cost.** Beside a late standby, a short group still comes 0.6 s late. A source's first few groups are still dated by counting back.
