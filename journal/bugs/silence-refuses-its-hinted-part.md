# Silence refuses the part that its playlist hints at

**Found by** an independent test of real HLS players.

**How it showed.** While silence stood in for its language, Shaka in parts raised error 1001 at every group, and could not leave a relay that died.

**Cause.** A request does not wait for a track that is `unavailable`. So the hinted part got 404 at once, at every relay, and Shaka barred them all.

**Fix.** It waits while another track plays. A hinted part of subtitles that became a gap is now an empty WebVTT file, where it was no bytes at all.

**Test.** `TestAHintedPartOfSilenceIsWaitedFor` and `TestAHintedPartOfSubtitlesThatBecameAGapIsWebVTT`.
