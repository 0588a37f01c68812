# Two saved scenarios fail on some seeds (open)

**Found by** `TestSavedScenarios`, when routing came to send one message fewer. Each message draws from the simulator's random numbers, so that acted as a new seed. With 60 seeds, 2bde6d45 fails each scenario 8 times.

- **A joiner behind a link with a round trip of 1.3 s lacks its first group.** If its own end of the link comes up first, the route takes one more crossing. The group then arrives 3.8 s old, which is too old for a joiner. To save that crossing, routing would have to send its table unasked.
- **A source with no clock loses its second group at an ingress that has 13% of its CPU.** The ingress gives it up though all its frames have come. That was traced as far as `track.finish`, where the dater's verdict drops it.

No fix was tried. Both are marked, for those breaches only.
