# A standby that joins costs viewers a group that a scene cut shortened

**Found by** a tester of the core.

**How it showed.** A standby started during a short group of an undeclared source, and began with the next. A group of 0.7 s was skipped, and one of 1.2 s came 1.8 s late. Nothing had failed.

**Cause.** The edge waited for the standby's copy, which might be longer. A source counts as having finished every group below its latest, so that copy seemed to be on its way.

**Fix.** A source that has sent the next group and none of this one is not waited for, if the short group [runs into the next](late-standby-costs-groups-that-a-scene-cut-shortens.md).

**Test.** `TestAStandbyThatJoinsHoldsUpNoGroupThatASceneCutShortens`.

**Cost.** None is known.
