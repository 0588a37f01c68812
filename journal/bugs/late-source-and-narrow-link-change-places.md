# A late source and one behind an overfull link change places once a minute

**Found by** the simulator. It was left over from [an earlier fix](overfull-link-changes-source-or-wastes-room.md).

**How it showed.** One source was 2.1 s late for good, and the other behind a link of 90% of the bitrate. Viewers changed source four times in 90 s, and went on so.

**Cause.** The edge forgot after a minute that it had left the link for its backlog. The idle link then won a single group, and with it the track.

**Fix.** The time limit is gone. While the late source brings every group in time, the other must pass a trial. Doubling the minute at each failure still gave four changes in 90 s.

**Test.** `TestALateSourceAndOneBehindAnOverfullLinkSettleForGood` in `internal/check/sim`.

**Cost.** None was seen: 1,500 seeds each of `-narrow`, `-crowded` and `-lineup` gave the same counts before and after.
