# A steered Shaka shows no subtitles

**Found by** an independent test of real HLS players.

**How it showed.** It listed the track, and asked for the index in place of its playlist.

**Cause.** Shaka finds the pathway of sound by the variants that use it, but that of subtitles only in their own tag.

**Fix.** The tag has `PATHWAY-ID`. Other players ignore an attribute that they don't know.

**Test.** `TestSubtitlesNameTheirPathway`, and `hls-pairs.test.ts`.
