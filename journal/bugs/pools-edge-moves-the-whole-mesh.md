# A pool's edge can write a take, or fail a source, for the whole mesh

**Found by** an independent test of the guards.

**How it showed.** An edited file of takes at an edge named a gateway as the take's maker, and the gateways obeyed it. A stray source named `main` that died at an edge failed the real one everywhere.

**Cause.** A take was judged by the relay that it names, and a failure not at all.

**Fix.** Takes, failures and revocations are judged by the peer that brings them, and a publisher's kept take by the relay that sealed it.

**Test.** `TestAShunnedPeerHasNoWordOnTakesOrFailures`. **Cost:** if every named relay loses its disk at once, the edges no longer give them back their takes. The publishers still do.
