# hls.js shows nothing of a channel whose only sound is AC-3

**Found by** a trial with a broadcaster's feed.

**How it showed.** In Chromium, hls.js found no variant that it could play.

**Cause.** Every variant named `ac-3`.

**Fix.** Chrome and Firefox are also offered the pictures alone. Others are not: by its source, an hls.js that has AC-3 would change to such a variant at a gap, and a television could step down to it. The index already varied by `User-Agent`.

**Tests.** `TestAChannelWithOnlyAC3HasAVariantForPlayersThatLackIt`, and "whose only sound is AC-3" in `test/interop/hls-trouble.test.ts`.

**Cost.** A Chrome that has AC-3 is offered both. Another browser that lacks it still shows nothing.
