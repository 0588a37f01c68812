# A source takes a relay that wakes for another side of a cut

**Found by** a tester who read the fix for a source that leaves a sound relay for one that has just started.

**How it showed.** A source listed a and b, and was at a. Either b was a's only peer, or two other relays had been switched off. When b woke from a pause of 5 s, the source published there too for a moment.
On an uplink of 1.5 times the bitrate a viewer at a once waited 3.2 s. After four pauses the channel ended as `unavailable`, not `ended`. With the last release, b's pauses cost nothing.

**Cause.** Relay a counted as cut off, so the source kept dialling b. Until it has linked again, b names the side that it was on before the pause, and then one of its own.

**Fix.** After a gap of 1 s between its ticks a relay names no side for 3 s, as after a start. A source that is already connected keeps the side that it last heard.

**Tests.** `TestARelayThatHasJustWokenIsNoSideOfItsOwn` in `internal/core/route`; `TestAPublisherTakesItsRelayForNoNewSideWhenThatWakes` in `client`.

**Cost.** During a cut, a relay that wakes on the other side gets the source up to 4 s later.
