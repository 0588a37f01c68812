# A short jump in a feed that has become late costs a group

**Found by** the random stories of `test/feeds`, in two seeds of 600.

**How it shows.** A receiver's feed has lately become 0.3 to 0.5 s later. Its timestamps then jump ahead by about 0.5 s, and it drops that group as one that has lost pictures.

**Cause.** A jump is told from a loss by its pictures coming sooner than any have (`pace` in `internal/clients/grouping`). These only make up for the delay.

**Weighed, and not built.** Going by the latest arrivals alone would take a loss within a backlog for a jump, and publish that group as whole.

**Test.** `TestAShortJumpInAFeedThatHasBecomeLateCostsNothing` in `test/feeds`. It now passes, and its mark is off.
