# Shaka that joins in an outage never starts

**Found by** the author of [the fix for its long outages](shaka-stops-at-a-long-outage.md).

This is fixed in the preset, and open with its defaults.

**How it shows.** Shaka 5.3.8 loads an index six groups into an outage. It asks for a segment that is listed as a gap, gets 404, and its `load` fails with error 1001.

**Cause.** It looks for captions in the playlist's middle segment, or the next that is no gap, or else the last.

**Tried.** An index that said `CLOSED-CAPTIONS=NONE` in an outage let it load. It then started in a gap, reported 1011, and had shown nothing 40 s after the source's return. That was so 4, 6 and 10 groups into the outage; at 2 it played.
A load that fails at least tells the page to try again, so that was not kept. Refusing the index would stop hls.js, which [waits for the source](hls-js-that-joins-near-a-gap-never-starts.md) and has the same `User-Agent`.

**Fix.** Given the player, the preset turns that search off, and retries after a gap. It then played in 12 runs of 12, from 2 to 12 groups into the outage. The first half alone failed, as did a seek to the end before each retry.

**Tests.** In `test/interop/hls-given-up.test.ts`, "Shaka with the preset joins in an outage, and plays after it". "Shaka that joins in an outage plays after it" has the defaults, and is expected to fail.
