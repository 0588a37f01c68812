# A source that leaves its groups open goes dark after 128

**Found by** a review of the core, before the fixes began.

**How it showed.** A source left each version of its catalog open. From the 129th on every group was refused, and joiners got `unavailable`.

**Cause.** One limit had two rules. The core gave up the oldest group; the session refused the newest, and came first.

**Fix.** The session stops the lowest open group.

**Test.** `TestTheLowestOpenGroupGivesWay` in `internal/session`.

**Cost.** None.
