# With content steering, hls.js stops for good at a rolling restart (open)

**Found by** an independent test of the clients.

**How it shows.** Link two edges that have a `--public-address`, and play a channel in hls.js 1.7.5 at the first. Drain that one, start it again 6 s after it exits, and wait until it is ready. Then do the same to the second.
The player has a fatal load error and never resumes, though the first is serving. The manual says that it plays through a relay's crash or drain. Shaka plays on.

One crash is enough after an outage. With players at both edges, stop the only source for 5 s. hls.js moves to the second edge at the gap. Kill that edge 25 s later, and the player stops.

**Cause.** hls.js bars a pathway for 300 s after it has failed or listed a gap. `Steering.folders` in `internal/session/hls/steering.go` gives each relay one pathway, and three at most, and the manifest never changes. So the player runs out.

**Test.** "hls.js goes back to a relay that has restarted when its neighbour's turn comes", in `test/interop/hls-steering-twice.test.ts`, is marked as expected to fail.
