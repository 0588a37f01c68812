# After a failover in a break, relays list it differently

**Found by** an independent test of the core.

**How it showed.** The standby started during a break, and the main source died. A relay that then began to serve HLS listed no break, and gave its end another `ID` than the first relay did.

**Cause.** Such a relay learns of a break from the groups, and only a source that had seen the cue restated it.

**Fix.** An ingress puts its source's restated breaks in the health record, beside its timeline. A publisher takes them up from the channel's timeline, as it does the origin.

**Test.** `TestASourceThatStartsInABreakRestatesItUntilItIsOver` in `test/feeds`.

**Cost.** A source's health record now goes round the mesh whenever a break starts, ends or is forgotten, at most once a group. It carries up to 1 KiB of cues, so a break with more than about 16 recent cues within it is not handed on.
