# The browser library stays dark when nine of its ten relays are cut off

**Found by** the check of the promises from outside.

**How it showed.** It took 11 to 38 s, where Go took 2.6 s.

**Cause.** A browser hears nothing of a track that its relay cannot reach, so each such relay counted as pending and doubled the patience. Quick tries stopped at seven. And past eight requests, a wave picked the connections that it had just dropped.

**Fix.** Without a crowd, a relay that says nothing of the track earns no patience. After a silence or a cut the waves go on through the whole list, and a dropped connection is closed at once. Doing the same after `unavailable` was undone: it sends every viewer of a dead channel round the list.

**With several channels** it still took 7 to 9 s, as a tester of the core found. A dropped connection stays open while another channel waits on it, so the waves picked it again.

**After a long cut** both libraries stayed dark for up to 40 s or more once one of over eight relays had healed, as a tester who read the fix for that found. A track waited at eight at most, and further tries were up to 30 s apart.

After a silence or a cut, a track now waits at every relay that it knows and that answers. That mends both, and replaces a list of dropped connections, which had mended only the first.
Of 3,000 random outages of 3 to 14 relays in the library's model, 28 end late where 311 did, with 15% fewer dials. With real processes, ten relays and a cut of 24 s, P2 broke 18 times before and not at all after.
What is left is [in its own entry](long-list-of-silent-relays-is-searched-late.md).

**Tests.** `TestTheOneGoodRelayOfALongListIsFoundInTime`, `TestSeveralChannelsFindTheOneGoodRelayOfALongListInTime` and `TestAnyRelayOfALongListIsFoundInTimeWhenItHeals`, in `internal/policy/move`.

**Cost.** With a list of more than seven, a cut can cost a dial to each, and a connection to each for as long as all are cut off. So can [a silence that may have hidden a cut](pause-in-an-outage-keeps-a-viewer-at-every-relay.md).
