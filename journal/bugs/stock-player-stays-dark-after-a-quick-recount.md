# A stock player stays dark when its source starts a new count within a few seconds

**Found by** a tester of the clients. The last release has it too.

**How it showed.** A lone `hitless publish` that counts from 0 was killed, and started again 2 s later. `<moq-watch>` was told `renumbered`, and showed nothing for the remaining 43 s.

**Cause.** The player subscribes again only on an announcement. The edge meant to withdraw the channel for 500 ms, but looked at that only when a step had changed a track's condition.
This one went from flowing through `renumbered` to flowing in one step.

**Fix.** A step that renumbers a track has the announcement looked at too.

**Test.** `TestAChannelIsAnnouncedAnewWhenItsCountRestartsWithNoOutage`.

**Cost.** Stock viewers of the channel's other tracks at that edge subscribe anew too, as they did after a longer outage.
