# A joiner's edge flips between a stalled count and a new one

**Found by** a sweep of the simulator, with undeclared sources.

**How it showed.** One source restarted its count as the other stalled, just after a viewer had joined. The edge then asked for each in turn, twice for every frame, and sent over 150 requests in a second. No promise was broken.

**Cause.** Whether a source keeps up was measured by the track's period, which comes from the count that is chosen. With the stalled count chosen, its period showed it to be late.
With the new one chosen, there was no period yet, and nothing was late.

**Fix.** The choice goes by each source's own period (`ownDelay` in `splice/count.go`).

**Test.** `TestAJoinersEdgeDoesNotFlipBetweenAStalledCountAndANewOne` in `internal/check/sim`. Of 200 scenarios near it, 147 failed and none does.
