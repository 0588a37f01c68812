# A viewer who moves loses a caption that is still fresh

**Found by** a tester of the libraries, with captions in Chromium.

**How it showed.** On a line of 120 ms, 4 of 18 pages lost a caption when their relay paused. It was 2.2 to 2.9 s old when the next relay was asked for it, at a budget of 4 s.

**Cause.** Two quick captions made the track's period 50 to 100 ms. For groups shorter than two round trips, the relay skipped any of a backlog with under ten round trips of its budget left, or under half the budget, so that the viewer could catch up. Here three groups were waiting.

**Fix.** A group needs a round trip for each one from it to the newest, up to those limits.

**Test.** `TestAMoverGetsEveryCaptionThatCanArriveInTime`, in `internal/session/send`.

**Cost.** None measured. A backlog of ten groups or more is treated as before.
