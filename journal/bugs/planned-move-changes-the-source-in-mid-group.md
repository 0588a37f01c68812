# A planned move changes the source in mid-group

**Found by** an independent recorded check of the core.

**How it shows.** A main source has recovered, and an edge has yet to fail back. Its Go viewers of early frames move to an edge that plays the main source, at a drain or as they return to their first relay.
Each gets 4 to 10 frames of the standby's next group, a `Cut`, and then the main source's copy (P5). All six viewers did in each of two runs, and two random schedules showed it. No whole group is lost.
If both edges play one source, the `Cut` comes too, but the source stays.

**Cause.** From reading the code: the viewer leaves just after a group, and by then the old relay has begun the next. `Subscription.preview` hands those frames over, since `Policy.Sidelined` does not count a relay that the viewer is leaving by plan.

A move also began in any pause between frames.

**Fix.** Once a planned move has asked the new relay, the old one's next group is held back for a round trip and 0.5 s, in which even a lagging source begins its own (`Policy.Succeeded`). With 0.2 s, two of the six still changed source.
A viewer of early frames now moves only between groups, in both libraries.

**Cost.** If the new relay takes the request and sends nothing, early frames pause for that long.

**Tests.** `TestADrainCutsNoEarlyFrames`, in `client`, and the browser's "a drain withdraws no early frames". The browser's library got `Policy.succeeded` later than Go's.
