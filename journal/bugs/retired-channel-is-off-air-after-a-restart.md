# A retired channel raises `off_air` at a relay that restarts

**Found by** an independent test of the operator's tools.

**Open.**

**How it shows.** A channel's standby crashes. Stop the main source, and take the channel out of the line-up, which clears the alarm. A relay that then restarts raises `off_air` for it again. dcde4000 does the same.

**Cause.** `Router.Relist` dismisses the channel only in the memory of relays that see the edit. One that starts later learns of the lost source from its peers.

**Test.** `TestARetiredChannelIsNotMissedByARelayThatStartsLater`, in `internal/core`, is expected to fail.
