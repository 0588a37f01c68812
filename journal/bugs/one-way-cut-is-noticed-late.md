# A cut that frames still cross is noticed only when the link closes

**Found by** the developer who was fixing a related bug.

**How it showed.** In the simulator, a link was cut against the flow of frames, behind a round trip of 1.3 s. Playback resumed after just over 3 s.

**Cause.** The link was reported as quiet after 300 ms, but the edge ignored that while frames came, until the link closed 700 ms later. The simulator's heartbeats did not say that an end was deaf.

**Fix.** A quiet link on the active path starts a hedge, over a route that is in no doubt and no slower. The model's heartbeats carry the flag.

**Test.** `one-way-cut-behind-a-long-link.yaml` in the simulator.

**Cost.** A second copy, within the ration of hedges, while a link is quiet.
