# The live page keeps old answers and dead monitors, and marks no source as on the air

**Found by** an independent test of the live page.

**How it showed.** The answer to a take stayed after the choice had changed. After eight sources had come and gone, a live one got no monitor. The backup's Take button sat against the word "main". At a relay with no viewers, no source was marked. A preview of `x/../y` asked for `y`.

**Cause.** The desk changed its answer and its monitors only when another channel was chosen. It marked only `active` routes, which need a viewer. Browsers resolve dots in a path, even if they are escaped.

**Fix.** An answer has its time, and goes when the take or a source's health changes. A source that has gone gives its monitor up when room is short. Each monitor has a border, and its button names its source. The best working source of an unwatched channel is marked as on the air. A channel with dots for a segment is not previewed, and the page says why.

**Test.** `test/interop/desk-states.test.ts`, in Chromium. Each of its five cases failed before.
