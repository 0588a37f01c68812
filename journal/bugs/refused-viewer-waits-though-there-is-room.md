# A refused viewer waits up to 30 s though the relay has room again

**Found by** a review of the breaches that the documents admitted, and of the simulator's failing seeds.

**How it showed.** After a few seconds of starvation, viewers had no picture 12 s later. **It is still open for newcomers**, and a crowd's spacing still applies to the others.

**Cause.** The wait after a refusal grew with the time since the last group.

**Fix.** A viewer that has had a group waits 1.5 s at most, or its crowd's spacing: such viewers are no more than the mesh once held. Newcomers have no such bound, and their refusals can make admitted viewers skip, so `TestAViewerThatFitsNowhereAsksLessAndLessOften` forbids a shorter wait. A refusal would have to say when to come back, and one at the TLS hello has no room for that.

**Test.** `TestAViewerThatWasWatchingIsBackSoonAfterALongOverload`, in `internal/policy/move`. `TestARefusedNewcomerIsLetInSoonAfterThereIsRoom` is expected to fail.

**Cost.** Viewers who have lost their seats are refused more often.

**Open: tried and failed.** A wait of 8.8 to 9.8 s passes the marked test, and fails the other by one dial in two minutes. With 7,700 Go viewers refused on TLS by one full core, nobody who was watching skipped or froze, in one run.
But refusals settled at about 900 a second in place of 400, and the crowd stayed in step. That doubles what a refused crowd of browsers [costs those who are watching](refused-newcomers-make-admitted-viewers-skip.md), which is the worse fault.
A viewer that lists five relays would still take 50 s to ask each.

No fixed wait serves every crowd: n viewers who each ask within 10 s cost n/10 refusals a second, and a refused viewer cannot tell whether n is 1 or 100,000.
A fix needs the relay to say so, in each of its refusals: the TLS alert, QUIC's `CONNECTION_REFUSED`, the end of a session and the end of a subscription. That has not been built.

**Fixed since.** All four [say when to come back](../retry-gate.md), and both libraries obey. A relay asks a lone newcomer for 1 s, and a crowd for as long as it takes to refuse them all, up to 30 s. The marked test's model relay now names a wait, and `TestARefusedNewcomerPlaysSoonAfterASeatIsFree` in `client` has a real relay's sessions.
