# A refused viewer waits up to 30 s though the relay has room again

**Found by** a review of the breaches that the documents admitted, and of the simulator's failing seeds.

**How it showed.** After a few seconds of starvation, viewers had no picture 12 s later. **It is still open for newcomers**, and a crowd's spacing still applies to the others.

**Cause.** The wait after a refusal grew with the time since the last group.

**Fix.** A viewer that has had a group waits 1.5 s at most, or its crowd's spacing: such viewers are no more than the mesh once held. Newcomers have no such bound, and their refusals can make admitted viewers skip, so `TestAViewerThatFitsNowhereAsksLessAndLessOften` forbids a shorter wait. A refusal would have to say when to come back, and one at the TLS hello has no room for that.

**Test.** `TestAViewerThatWasWatchingIsBackSoonAfterALongOverload`, in `internal/clients/move`. `TestARefusedNewcomerIsLetInSoonAfterThereIsRoom` is expected to fail.

**Cost.** Viewers who have lost their seats are refused more often.

**Not built.** A wait of just under 10 s would come close to passing both tests. It doubles what a refused crowd of browsers costs those who are watching, and a viewer that lists five relays would still take 50 s to ask each.
