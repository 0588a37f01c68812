# The browser library stays dark when nine of its ten relays are cut off

**Found by** the check of the promises from outside.

**How it showed.** It took 11 to 38 s, where Go took 2.6 s.

**Cause.** A browser hears nothing of a track that its relay cannot reach, so each such relay counted as pending and doubled the patience. Quick tries stopped at seven. And past eight requests, a wave picked the connections that it had just dropped.

**Fix.** Without a crowd, a relay that says nothing of the track earns no patience. After a silence or a cut the waves go on through the whole list, and a dropped connection is closed at once. Doing the same after `unavailable` was undone: it sends every viewer of a dead channel round the list.

**With several channels** it still took 7 to 9 s, as a tester of the core found. A dropped connection stays open while another channel waits on it, so the waves picked it again.
Both libraries now remember those, and come back to one only when there is nobody left to dial. The tester's scenario then held.

**Tests.** `TestTheOneGoodRelayOfALongListIsFoundInTime` and `TestSeveralChannelsFindTheOneGoodRelayOfALongListInTime`, in `internal/clients/move`.

**Cost.** With a list of more than seven, a cut can cost a dial to each.
