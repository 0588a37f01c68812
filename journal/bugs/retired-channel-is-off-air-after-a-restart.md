# A retired channel raises `off_air` at a relay that restarts

**Found by** an independent test of the operator's tools.

**How it shows.** A channel's standby crashes. Stop the main source, and take the channel out of the line-up, which clears the alarm. A relay that then restarts raises `off_air` for it again. dcde4000 does the same.

**Cause.** `Router.Relist` dismisses the channel only in the memory of relays that see the edit. One that starts later learns of the lost source from its peers.

**Fix.** The dismissal is a flag in each lost source's word, so it travels with the news of the loss. It goes when the source returns. The relay's own list is gone. To mark the sources as replaced would have needed no new flag, but could tell viewers `ended` for a channel that had crashed.

**Cost.** At first, [one relay's edit cleared the alarm at all of them](one-relays-file-clears-every-alarm.md). A relay of mesh protocol 5 does not pass the flag on.

**Test.** `TestARetiredChannelIsNotMissedByARelayThatStartsLater`, in `internal/core`.
