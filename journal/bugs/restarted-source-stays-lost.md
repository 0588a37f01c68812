# A crashed source that was restarted under a new name stays lost

**Found by** a tester of the operator's tools.

**How it showed.** A source with no fixed name was killed and started again. The page went on showing a lost source, and a later clean exit gave `unavailable` and the off-air alarm.
It took a standby that had finished earlier, or a source on QUIC.

**Cause.** The newcomer took the finished standby's place, however long ago that had gone. On QUIC it came before the ingress had given up the dead connection, when there was no place to take.

**Fix.** A newcomer takes the place of the last source to go. An ingress that gives up a silent source reports it as finished if another came, at the same cost, after its last frame.

**Tests.** `TestEveryRelayTellsALossFromAFinish` in `internal/core/route`; `TestASourceThatIsRestartedQuicklyStillEndsTheChannel` in `internal/core`.

**Cost.** None. A quick restart at another relay or cost still leaves a loss, since it looks like a standby. A fixed name has neither fault.

**What no relay can know.** Two cases give `unavailable` where `ended` would be right. Each looks, message for message, like one in which `ended` would be wrong:

| A source with no fixed name | looks like |
|---|---|
| returns at another relay, while its ingress stays dead | a new standby, while the first source is live behind a cut |
| dies silently, and is back at another relay or cost before its ingress notices | a standby that started just before the first source crashed |

`TestASourceThatIsBackElsewhereUnderANewNameBeforeItIsMissedEndsTheChannel` in `internal/core` shows the second, and is marked as expected to fail.
