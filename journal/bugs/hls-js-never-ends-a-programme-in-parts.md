# hls.js never reaches the end of a programme in parts

**Found by** an independent test of real HLS players.

**How it showed.** It stood 1.5 s short, with neither `ended` nor an error.

**Cause.** `EXT-X-ENDLIST` came together with the last segment's remaining parts. In a playlist that has ended, hls.js asks for no more of a segment that it has begun.

**Fix.** The last parts keep their pace, and the end is listed 1 s after them.

**Test.** `TestAPlaylistOfPartsEndsOnlyOnceItsLastPartHasBeenFetched`, and `hls-pairs.test.ts`.
