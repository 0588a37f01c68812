# A steered hls.js stops at a short outage if its own relay is dead

**Found by** an independent test of the fixes.

**How it shows.** hls.js 1.7 plays at one of two relays that have a `--public-address`. That relay crashes, and the player moves. The only source is then away for 4 s.
The player has a fatal load error and never resumes (P4), in three runs of three. It plays on if its relay is left alive, and with dcde4000.
With three relays it survived an outage of 4 s. One of 14 s stopped it, as it does with dcde4000.

**Cause.** hls.js bars a pathway at each `EXT-X-GAP`, and stays only on the last. Since [the fix for outages](steered-hls-js-stops-at-an-outage.md), `links.pathways` in `internal/session/hls/steering.go` ends with the player's own relay. Two gaps use up the live relay's two pathways.

**Open.** `test/interop/hls-steering-dead-end.test.ts` is expected to fail.
The fix that caused it stays, since the fault that it cured took only the outage.
