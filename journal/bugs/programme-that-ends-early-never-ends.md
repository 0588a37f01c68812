# A programme that ends early never ends in a browser

**Found by** a field report about other software.

**How it showed.** hls.js and Shaka stood still at the last picture of a span whose source had finished before `end`.

**Cause.** Its playlist ended in gaps, and only a hole with media after it was left out.

**Fix.** A browser's playlist with an end lists no gap until something follows it.

**Tests.** `TestABrowserGetsToTheEndOfAProgrammeThatEndsEarly`, in `internal/clients/record`.

**Cost, and what is left.** Such a playlist ends 32 s after `end`, where it was 10.
