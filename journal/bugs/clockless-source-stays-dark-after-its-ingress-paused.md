# A source with no clock stayed dark after its ingress had paused

**Found by** CI, once, in `TestSequences/ends-as-an-ingress-pauses`.

**Open, and not reproduced.**

**How it showed.** A moq-lite 04 source on WebTransport declared nothing, and had a group for each frame of sound. Its ingress paused for 14 s, so it reconnected at the wake.
One group of video reached the edge's viewer with a budget of 20 s. Viewers with the default budget got neither track for the 7 s until it finished (P2, P4). The eight other channels resumed.

**Cause.** Unknown. The log fits dates that are too old by the length of the pause. The old connection's backlog, the new connection and the relay's news of its own pause reach the ingress in any order.

**Tried, in vain.**

| Attempt | Runs |
|---|---|
| The test itself, with its seed, on a busy machine | 184 |
| Fourteen or thirty such channels in one mesh | 354 channels |
| The ingress alone in virtual time, with the video's backlog read in a random order and at a random pace | 20,000 |
| The same with a reconnect, and the news of the pause, at random points | 20,000 |

The test has no mark, so a second failure will show.
