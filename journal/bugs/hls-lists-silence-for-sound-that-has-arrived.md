# HLS lists silence in place of sound that has arrived

**Found by** a tester with real encoders and players.

**How it showed.** An encoder paused for 3.6 s and caught up. In 10 of 11 stalls, 2 s of sound were replaced by silence for every player of that relay.

**Cause.** The picture's group came a moment before the sound's. A request that woke between the two took it as proof that the sound was missing. After a longer stall,
sound that came first put a gap in the picture's playlist in the same way.

**Fix.** Nothing is listed in a group's place until the other track's group for that time has been here for 1 s.

**Test.** `TestATrackThatComesJustAfterAnotherIsNotReplaced` in `internal/session/hls`.

**Cost.** After a stall, a stand-in that is needed comes up to 1 s later. Otherwise it waits 2 s in any case.
