# Two relays that saw a source restart number its segments differently

**Found by** a tester of the libraries and connectors.

This is fixed for `hitless publish`. It is open for a source that states no run.

**How it showed.** A lone publisher was killed and started again from time 0. One relay listed `video.7-1.m4s` and another `video.8-1.m4s`, and each answered 404 for the other's. It took a restart half a group out of step: about one in 150.

**Cause.** Each relay rounded its own measure of the outage to whole groups. A source that came back with the next number was also left alone by a relay that had listed no gap yet, and renumbered by one that had.

**Fix.** Each group from `hitless publish` says when its timestamps were 0, by the publisher's clock, and how long a group is. Relays round the difference between two runs' origins, which is the same number at all of them.
They check it against their own measure, and use that if the two are 2 s apart, so a wrong clock at a publisher moves nothing. Of 24 restarts near the half, none disagreed, against 3 to 7 before.

**Test.** `TestRelaysThatSawARestartNumberItsSegmentsAlike`, `TestRelaysAgreeOnARestartThatGoesOnWhereItStopped` and `TestAPublishersWrongClockDoesNotNumberARestart` in `internal/session/hls`.

**Cost.** 32 bytes a group. An older relay rounds its own measure, which can be 100 ms from the publisher's, so it disagrees with a newer one more often than two older ones did.

**What is left.** Another source, an older publisher, or a restart on a machine whose clock is 2 s or more from the last one's. `TestRelaysThatSawARestartNumberItsSegmentsAlikeThoughTheSourceStatesNoRun` is marked as expected to fail.

**Why relays alone cannot agree.** A playlist has no holes, and grows by gaps through an outage. So the first new number must rise with the outage's length, and at some length it steps. Two measures a millisecond apart can lie on both sides of that.
Numbers that leap by a constant have no such step. But the playlist would start again with one segment at every restart, for every player, which RFC 8216 forbids, and would never agree with an older relay's. That was not built.

**Closed since.** No relay numbers a restart: [a playlist is a function of the groups](../hls.md#a-playlist-is-a-function-of-the-groups).
