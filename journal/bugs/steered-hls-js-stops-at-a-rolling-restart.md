# With content steering, hls.js stops for good at a rolling restart

**Found by** an independent test of the clients.

**How it showed.** Link two edges that have a `--public-address`, and play a channel in hls.js 1.7.5 at the first. Drain that one, start it again 6 s after it exits, and wait until it is ready. Then do the same to the second.
The player has a fatal load error and never resumes, though the first is serving. The manual says that it plays through a relay's crash or drain. Shaka plays on.

One crash is enough after an outage. With players at both edges, stop the only source for 5 s. hls.js moves to the second edge at the gap. Kill that edge 25 s later, and the player stops.

**Cause.** hls.js bars a pathway for 300 s after it has failed or listed a gap. Each relay had one pathway, and the manifest never changes. So the player ran out.

**Fix.** The index goes round the relays twice, and ends with the player's own.

**Test.** "that has restarted, when its neighbour's turn comes", in `test/interop/hls-steering-twice.test.ts`.

**Cost.** The index has five or seven copies of its renditions, where it had two or three.

**Not built.** Pathway clones would keep it short, but by its source hls.js 1.7.5 repeats the sound's renditions for each clone after the first.

**Since.** An outage used up every pathway, so hls.js still stopped if its own relay failed within 5 minutes of one. [The second round now lists no outage](steered-hls-js-ends-on-its-dead-relay.md).
