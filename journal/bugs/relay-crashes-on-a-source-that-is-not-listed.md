# A relay crashes when a publisher's source is not in its routing table

**Found by** a tester who read the fix for [a partner that no relay knew](late-group-of-a-source-whose-partner-no-relay-knew.md). It was in no release.

**How it showed.** As a nil pointer in a unit test. A panic in the core ends the relay. With real processes, 292 publishers that came and went did not hit the moment.

**Cause.** A publisher's session asks every 0.2 to 3 s whether its channel has another source. `Table.Partnered` took the channel to be in the table.
It is not if its only source has just been announced or withdrawn, was refused, or is waiting for room.

**Fix.** A channel that is not listed has no partner.

**Test.** `TestASourceOfAChannelThatIsNotListedHasNoPartner` in `internal/core/route`.

**Cost.** None.
