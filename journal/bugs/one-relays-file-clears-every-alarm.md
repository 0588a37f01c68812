# One relay's old line-up clears `off_air` at every relay

**Found by** an independent test of the relay's guards and the operator's tools.

**Open.**

**How it shows.** Both sources of a channel under `match: news/*` crash, and all three relays raise `off_air`. One is given an older file with no such entry, and today's again 5 s later. The channel leaves every relay's status and metrics, and stays out, though it is dark and in every line-up. On dcde4000 the other two keep the alarm.

**Cause.** `Table.Dismiss` floods the dismissal, and a relay honours it though its own line-up still matches the channel. Nothing takes it back when the entry returns. It is the cost of [another fix](retired-channel-is-off-air-after-a-restart.md), and the runbook still says that such a channel stays listed for an hour.

**Test.** `TestOneRelaysPassingEditClearsNoOtherRelaysAlarm`, in `internal/core`, is expected to fail.
