# A planned move changes the source in mid-group

**Found by** an independent recorded check of the core.

**Open.**

**How it shows.** A main source has recovered, and an edge has yet to fail back. Its Go viewers of early frames move to an edge that plays the main source, at a drain or as they return to their first relay.
Each gets 4 to 10 frames of the standby's next group, a `Cut`, and then the main source's copy (P5). All six viewers did in each of two runs, and two random schedules showed it. No whole group is lost.
If both edges play one source, the `Cut` comes too, but the source stays.

**Cause.** From reading the code: the viewer leaves just after a group, and by then the old relay has begun the next. `Subscription.preview` hands those frames over, since `Policy.Sidelined` does not count a relay that the viewer is leaving by plan.

**Test.** None yet.
