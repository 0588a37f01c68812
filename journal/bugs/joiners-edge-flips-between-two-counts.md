# A joiner's edge flips between a stalled count and a new one (open)

**Found by** a sweep of the simulator, with undeclared sources.

**How it showed.** One source restarted its count as the other stalled, just after a viewer had joined. The edge then asked for each in turn, twice for every frame, and sent over 150 requests in a second. No promise was broken.

**Cause.** Not confirmed. The flips keep the pace of the new count's frames.

**Tried.** Nothing yet.

**Test.** `TestAJoinersEdgeDoesNotFlipBetweenAStalledCountAndANewOne` in `internal/check/sim` is marked as expected to fail.
