# The captions of a source that returns late pass for fresh (open)

**Found by** a tester who read the fix for [captions that are lost after a reconnect](captions-are-lost-after-a-reconnect.md), on real processes.

**How it shows.** A source with undeclared captions is killed, and comes back 6 s later from where it stopped. Its video is dropped as stale, but most of its captions are served 6 s old, with an age of under 1 s.
That happens with a lone source, at the same ingress or another, and with a standby that then takes over.

**Cause.** Timestamps start anew with a connection, so only numbers can show that a source is late. Those of captions tell no time, and a track is not dated by the source's other tracks.

**Test.** `TestUnevenCaptionsOfASourceThatReturnsLateKeepTheirAge` in `internal/core` is marked as expected to fail.

**Not reached.** A fix would charge captions with their source's video's lateness. It could not help one that comes before the video, or while nobody watches that.

**A return at another ingress.** Only an edge sees that the video is late, by the count of the source's last connection. It charges the source's events with that (`dating/events.go`).
An edge that doesn't watch the video compares the beats that the two connections report with their events (`TestCaptionsOfASourceThatReturnsLateElsewhereKeepTheirAgeThoughNobodyWatchesItsVideo`).

**Since each track has [one clock](../one-clock.md).** Captions beside media with a clock are as late as that media. The marked test passes in `TestWithMediaTime`, and see `TestEventsAreAsLateAsTheirSourcesMedia`. It stays open where the media has no clock.

**Tried for media with no clock.** The ingress took a track that a catalog leaves out for events beside guessed video too. That passed this test, and all 36 draws of [captions after a reconnect](captions-are-lost-after-a-reconnect.md).
But the guess shows a young video's lateness only from its third group, and a source's new ingress has seen neither. `TestTheFirstCaptionsOfASourceThatReturnsLateKeepTheirAge` got 12 captions that were 6 s old, where it gets none. It was undone.

## A count that had been left

An edge dates a source's events by its beat at an earlier ingress too. At seed 7760010706 a stock source moved, came back, and restarted its count twice. Its last count lay 7 s behind the beat that the edge still had from the other ingress, so its cues passed for stale for 10 s.
An edge now forgets such a beat once a later connection has been on time by it, or has shown a new count. The test is `TestCuesComeFromAStockSourceThatMovesAndRestartsItsCountTwice`.
