# A source leaves a sound relay for one that has just started

**Found by** a tester who read the fix for a source that stays on a cut-off ingress.

**How it showed.** A source listed a and b, and was at a. Either b was a's only peer, or two other relays had been switched off. About one start of b in four moved the source there. On an uplink of 1.5 times the bitrate
a viewer then skipped a group or waited 3.8 s. If b ran the last release, every start moved it, and the channel ended up `unavailable`. With the last release throughout, b's restarts cost nothing.

**Cause.** Relay a counted as cut off, so the source kept asking b for its side. Before it has linked, b is a side of its own, and just afterwards its answer is newer than a's. It has lost sight of nobody, so it looked the better relay.
An older relay names no side, which differed from a's too.

**Fix.** A relay names no side of its own for 3 s, and the source asks again later. An older relay is taken to be on the side that is served. If a new copy turns out to be on the first one's side, the new one is closed.

**Tests.** `TestAPublisherStaysWhenAnotherOfItsRelaysStarts` in `client`; `TestARelayThatHasJustStartedIsNoSideOfItsOwn` in `internal/core/route`.

**Cost.** During a cut, a relay that starts on the other side gets the source up to 4 s later, and an older relay there doesn't get it, as in the last release.
