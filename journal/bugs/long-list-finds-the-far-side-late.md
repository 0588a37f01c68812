# A source that lists several relays finds the far side of a cut after more than 3 s

**Found by** a tester of the core.

**How it showed.** A lone source listed six relays, 70 ms away, and the last was cut off. Its viewers resumed after 3.0 to 3.5 s.

**Cause.** The cut is told after 1.7 s. The other relays were then asked one at a time, each for a handshake and a probe, or 300 ms.

**Fix.** Those dials begin 40 ms apart. Each asks the keeper before it announces, so that only the first to reach a side does.

**Test.** `TestALongListDoesNotHoldUpTheSearchForTheFarSideOfACut`. The tester's scenario holds.

**Cost.** The same handshakes come closer together, after a crash too.

**What failed.** Letting the dials settle it among themselves, by a claim that lasted 1 s. The loser was dialled again, and sent a third copy up a narrow line.
