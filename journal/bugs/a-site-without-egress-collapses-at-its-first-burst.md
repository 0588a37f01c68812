# A site without `egress` collapses at its first burst

**Found by** counting packets by kind in the virtual world.

**How it showed.** After a pause such a site took 26 to 36 s, where one with `egress` took 10 to 24.

**Cause.** Nothing paced the first groups after the fault, and libraries took the crowd for a small one. Those that had joined early did so with `egress` too, since they were told its size only once.

**Fix.** The packets that the port carried under a queue set a pace. A notice tells a library when the crowd has grown.

**Tests.** `TestASiteThatIsShortOfPacketsClimbsOut/libraries-without-egress`, `TestARelayWithNoRateSetPacesItsBurstsOnceOneHasQueued`, and `TestAViewerWhoCameEarlyIsToldOfTheCrowdOnce`.

**Cost.** For 15 minutes after a queue, such a relay's bursts are slower.
