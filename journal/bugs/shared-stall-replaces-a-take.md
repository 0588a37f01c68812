# Under manual failback, a stall of both sources replaces the take

**Found by** an independent test of the operator's tools.

**How it shows.** Take the main source. Pause both publishers for 10 s, and resume the backup 0.4 s sooner. Viewers get the backup for good.

**Cause.** Relays took whichever source was first to work, however briefly it was alone.

**Fix.** A source has failed only if a partner worked for a group and 3 s, both before and after a moment at which it was out.

**Test.** `TestAStallOfBothSourcesCostsNeitherItsPlace` in `internal/core`.

**Cost.** The mesh learns of a failure about 5 s after it. A relay that gets its first viewer in that time may start on the source that has just come back.
