# One relay's old line-up clears `off_air` at every relay

**Found by** an independent test of the relay's guards and the operator's tools.

**How it shows.** Both sources of a channel under `match: news/*` crash, and all three relays raise `off_air`. One is given an older file with no such entry, and today's again 5 s later. The channel leaves every relay's status and metrics, and stays out, though it is dark and in every line-up. On dcde4000 the other two keep the alarm.

**Cause.** `Table.Dismiss` floods the dismissal, and a relay honours it though its own line-up still matches the channel. Nothing takes it back when the entry returns. It is the cost of [another fix](retired-channel-is-off-air-after-a-restart.md), and the runbook still says that such a channel stays listed for an hour.

**Fix.** A dismissal names the pattern that was removed. A relay ignores it while its own entry for the channel has that pattern, so the alarm also returns with the entry.

**Cost.** A retired channel's alarm clears at each relay only when that one gets the file.

**Test.** `TestOneRelaysPassingEditClearsNoOtherRelaysAlarm`, in `internal/core`.
