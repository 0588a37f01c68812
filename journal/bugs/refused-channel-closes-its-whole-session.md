# One refused channel takes its session's others off the air

**Found by** an independent test of takes, endings and stock publishers. The last two cases were its leads, from reading.

**How it showed.** A stock publisher had two broadcasts on one connection, and the line-up refused one. The session was closed at each reconnect, so the other stayed dark.

**Cause.** moq-lite has no way to refuse an announcement, so every refusal closed the session.

**Fix.** A stock session is closed only if it has no other channel, 0.5 s after the refusal or at any later look. Otherwise the channel alone is kept off, and the relay logs why. One that was refused at its announcement, or for a name or a place that was taken, is tried again at intervals of up to 8 s, since no reconnect will do that.
Our libraries have one channel to a session, and are told at once.

**The same mistake.** A viewer could ask for a track that a stock source's catalog leaves out. If that had numbers from 2^53, or stayed in one group for 16,384 frames, the whole source was refused. Only that track's groups are now.

**Tests.** `TestARefusedChannelLeavesItsSessionsOthersOnTheAir` and `TestAViewersRequestForAnEndlessSideTrackClosesNoSession` in `internal/session`, and `TestAViewersRequestForASideTrackWithHugeNumbersRefusesNoSource` in `internal/core`.

**Cost.** A stock publisher hears of a refusal 0.5 s later, and not at all while it has another channel. A listed track that breaks a limit still closes the session.
