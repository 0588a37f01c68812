# One region on real machines

`scenarios/scale/region.yaml`: 12 relays of 8 cores with 25,000 viewers each, four ingress relays 80 ms away, and 48 machines of 4 cores for the viewers.

## Questions that one machine could not answer

1. With the retry gate and rationing, but before successors: how far does the region get, and what starts the waves of moves that come with no fault? One machine holds neither 25,000 viewers on each
   of 12 relays nor their heap, and collections are the suspect. The first 100 s are enough, with packets sampled ten times a second beside the collector's trace.
