# A viewer skips a group, or resumes late, when it moves on a lossy line

**Found by** the check of the promises from outside.

**How it showed.** Eight library viewers of a lone source had lines of ten times the bitrate, 80 ms and 1% loss. Their relay paused twice.

| Tracks | Groups skipped in each drill: released | Before the fix | Now | Drills that broke P2: released | Before | Now |
|---|---|---|---|---|---|---|
| One, of 220 groups | 0, 0, 0 | 3, 2, 3, 1 | 1, 0, 0, 0, 0, 0 | 0 of 3 | 2 of 4 | None |
| Six, of 1,330 | 0, 0, 0 | 16, 17, 3, 17 | 1, 0, 0, 0, 0, 0 | 3 of 3 | 4 of 4 | None |

**Cause.** On such a line a move takes 0.7 to 1.1 s, and the libraries reckoned with 0.75 s at most. [The doubt about a lone source's age](groups-over-budget-after-the-earlier-source-has-gone.md) ends a group's life at 3.5 s, not 4 s, which turned slow moves into skips.

1. A death just after a group showed only 2.3 s later, when the next was missed.
2. One lost packet taught a viewer up to 450 ms more patience.
3. After a lost handshake two relays answered at once, and each sent every track.
4. The relay waited a round trip before it ended a mover's first group, because the doubt seemed to leave too little time to go without. If it had to fetch the group, it also timed the line with each batch.

**Fix.** The doubt stays, and the move fits inside it. Both libraries time a group's way down the line (`move/haste.go`).
A viewer whose move is slow asks for a sign of life once a group, or twice if the move must begin before the group is due, and its patience ends when a move would be too late. On a round trip of 50 ms or more, one whose move takes over 1 s also keeps a spare connection. A second relay is not asked while the first one's copy may be on its way.
The relay spends no round trip on a mover's first group for the doubt's sake, or to time its line. A viewer that now arrived before the group was due had its line timed in slow start, and its ends held for up to 1.6 s.

**Tests.** `haste_test.go` in `internal/policy/move`, whose traces the browser library answers too; `TestDoubtDoesNotHoldUpAMoversFirstGroup`, `TestAMoversOverdueGroupWaitsForNoRoundTrip` and `TestAMoversLineIsNotTimedByItsFirstBatch` in `internal/session/send`;
and `go test ./test/e2e -v -run TestDrillAViewerOnAModestLineMovesInTime/lossy-move -lines`.

**Cost.** One or two questions and answers for each group, from each viewer on a long or narrow line, and a second connection at relays with under 500 viewers. Length alone is enough for that: all 40 viewers on clean lines of 50 Mbit/s and 120 ms kept one.
With no fault, 50 viewers on lossy lines raised no more false alarms in 100 s than without these rules: 30 against 42 at 80 ms, and 15 against 30 at 200 ms. A crowd on such lines was run only in the policy's model, so what that takes of a full relay's cores is not measured.

**What was left.** Lost packets on top of a late death could cost the one group that P2 allows, in about one move of 100, and hits reach 1.1 s against a target of 0.95 s.

**Tried.** With only the later question, six tracks resumed 13 ms late in one drill of nine. Without the spare, six tracks skipped 4 to 8 groups in a third of the drills, after a lost handshake where that was traced.
Dropping the doubt for a lone source would serve stale groups where [its partner is unknown](late-group-of-a-source-whose-partner-no-relay-knew.md).

**Since then** a lone source carries no doubt unless a partner is named. One drill of `lossy-move` skipped nothing, which is too few to show a rate of one move in 100.

Six more drills on a busy machine, with about 96 moves, skipped none of 8,059 groups and held the promises. The longest gaps were 3.0 to 3.5 s, and 4, 3, 1, 3, 3, 4 of the 8 viewers froze.

**The mark is off.** In virtual time, 100 fresh seeds of `lossy-move`, with 1,600 moves, skipped nothing. Some viewer froze in 15 of them.

**Tried for those freezes.** Every viewer on a long path kept a spare and asked its earlier question, whatever its move was reckoned to take. In 20 seeds, 4 of 160 viewers froze, against 5 without, and the longest gap rose from 3,060 to 3,268 ms. Nobody skipped. It was not kept.
