# Under manual failback, a cut between two equal sites replaces the take

**Found by** an independent test of the operator's tools.

**How it shows.** Take the main source, cut two sites of two relays apart for 6 s, and heal the cut. Every viewer moves to the backup for good.

**Cause.** The backup's ingress counted a source that was out of reach as failed, and wrote a take. Neither side of an even split was outnumbered.

**Fix.** Relays write no takes. Only a source's own ingress says that it failed. See [Takes](../takes.md).

**Test.** `TestNoFaultOfALinkMovesTheMeshUnderManualFailback` in `internal/core`.
