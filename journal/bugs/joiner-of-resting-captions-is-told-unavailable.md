# A viewer who joins resting captions is told that the channel has ended

**Found by** a review of viewers' sessions and the transports.

**How it showed.** Video flowed, and the last caption was over 4 s old. A joiner got `unavailable` on the captions after 6 s, and the channel was announced to it as ended and active again.

**Cause.** A track always keeps its latest group. The joiner found that too old, and took it as evidence that groups were missing its budget.

**Fix.** A group that was whole before the subscription began is no such evidence. It costs nothing: a track that has really stalled is the core's to judge.

**Test.** `TestAJoinerOfARestingTrackIsNotToldUnavailable`, in `internal/session/send`.
