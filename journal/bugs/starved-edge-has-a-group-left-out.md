# An edge that is short of CPU has a group left out on a wide link

**How it showed.** In the simulator, with seed 710019271. A source died and the edge was starved. The standby's first group came, and its second was skipped.

**Found by** a sweep of fresh seeds. The fix for [an only path that is too narrow](only-path-slightly-too-narrow-delivers-nothing.md) caused it.

**Cause.** Frames that wait for the edge look like frames that wait at a link. A feed's first group needed only 300 ms of that for its rate to be believed, even to leave out the group after it.

**Fix.** So short a proof only gives up a first or stale group. A hole after a group that will come needs a backlog that has lasted for the budget.

Marking sparse frames brought it back in another form, with seed 830002493: every batch was read late, and the idle time between them counted towards the proof and against the rate.
A backlog now starts anew when a mark was queued after the last frame had come.

**Tests.** `starved-edge-sheds-no-group.yaml` and `idle-time-is-no-backlog.yaml` in the simulator.

**Cost.** A link that really is too narrow begins to shed up to 4 s after a feed opens.
