# "Groups skipped" is 0 during an outage, and far too high after it

**Found by** a tester of the live page and the metrics.

**How it showed.** Both sources were dead for 20 s, and the viewer left. The count stayed 0, and jumped to 99 when somebody watched 3 min later, which fired `HitlessGroupsSkipped` for a healthy channel.

**Cause.** An outage was counted only at the next group that somebody watched, and up to that group.

**Fix.** Each time that a viewer is told `unavailable`, the groups that are past its budget are counted. The rest are counted at the next group only if that comes within 10 s of the channel's being announced again, as it does for a viewer who waited.

**Test.** `TestAnOutageIsCountedWhileViewersWaitAndNoLonger` (internal/session/viewer).

**Cost.** None.

**Tried, and left.** A stock client that waits for the announcement in silence, or an HLS player, is not asking, so most of its outage is counted when it ends.
