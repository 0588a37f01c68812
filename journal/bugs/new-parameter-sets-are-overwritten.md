# New parameter sets are overwritten with the old ones

**Found by** a tester with real encoders and players.

**How it showed.** An H.264 encoder changed its size and sent the new SPS and PPS in one keyframe. Every later group was corrupt: 32 decoder errors in 10 s.

**Cause.** The publisher put the header's sets in front of each keyframe that had none.

**Fix.** `fmp4.Reader` keeps the sets in force, by kind and id, and gives each keyframe those that it lacks. It sees every sample, so sets count that come between
keyframes or in a group that is dropped. A header starts the list again.

**Test.** `TestEachKeyframeGetsTheParameterSetsInForce` in `internal/format/fmp4`.

**Cost.** The publisher looks at the NAL headers of every picture.

**What failed.** Replacing the whole list whenever a keyframe had an SPS: after an SPS with no PPS, keyframes got no PPS.
