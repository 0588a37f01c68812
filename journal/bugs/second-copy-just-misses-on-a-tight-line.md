# A second copy that just misses on a tight line makes playback resume late

**Found by** `scenarios/fanout/lines.yaml` in the virtual world, where 4 seeds of 8 breach P2. It is older than [the cursor](../cursor.md), whose entry has the two causes that were fixed.

**Open.** A copy is sent if the line, at its best, brings it 20 ms within the budget. A line of 1.3 times the bitrate that takes 2% longer misses that. The library drops the copy,
and the next group, which waited behind it, comes up to 3.9 s after the fault. A wider margin would skip copies that fit, which `TestASecondCopyThatJustFitsASlowLineIsSent` forbids; it would have to follow the line's own spread.

**Test**, marked as expected to fail: `TestASecondCopyThatJustMissesDoesNotBreakThePromiseToResume`, in `internal/session/send`.

**Why the line's spread would not do either.** In that test and in `TestASecondCopyThatJustFitsASlowLineIsSent` every timing is the same until the copy is sent: the line slows while nothing is being confirmed. One needs the copy sent, and the other needs it skipped.

**Tried.** The table has other margins, on `lines.yaml` in virtual time. Margins of 40 and 60 ms also failed `TestASecondCopyThatJustFitsASlowLineIsSent`. None was kept.

| Margin | Seeds | Breaches of P2 | Viewers who skipped |
|---|---|---|---|
| **20 ms, as it is** | 16 | 4 | 8 |
| 60 ms | 16 | 3 | 8 |
| 20 ms | The first 4 | 1 | 1 |
| 120 ms | The first 4 | 0 | 4 |
