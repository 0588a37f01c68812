# Shaka in Chromium can't load a channel whose only sound is AC-3

**Found by** an independent test of real HLS players.

**How it showed.** It gave error 4032, where hls.js showed the picture.

**Cause.** The index offered the picture alone beside the variants with sound. Shaka drops such a variant before it asks what it can decode.

**Fix.** Chrome and Firefox are offered only the picture.

**Test.** `TestAChannelWithOnlyAC3HasAVariantForPlayersThatLackIt`, and `hls-pairs.test.ts`.
