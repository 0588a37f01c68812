# Refused movers ask again late (partly open)

**Found by** [the region's runs](../region.md) on slow hosts.

**How it showed.** A mover whom a full site refused asked again only after 3.5 to 7 s, however few had been refused.

**Cause.** Libraries take a wait of over 2 s to hold for the whole site, so the relay stretched every such wait, as far for a mover as for a newcomer.

**Fix.** A mover's is stretched only to 2.1 to 2.7 s (`admit/errands.go`).

**Test.** `TestAMoverWhomAFullSiteRefusesAsksAgainInTime` in `internal/session/admit`.

**Cost.** A few refused movers ask twice as often. The ration on refusals is unchanged.

**Open.** Once refusals would take over a tenth of a relay, the wait still grows to 7 s. That is [what ends an overload](../recovery.md).

**Tried:** no wait above 2.7 s, on three seeds of `tunnel-half-pause.yaml`. The site still recovered, but nobody gained: breaches of P2 were 37, 35 and 38 (37, 35 and 39 before), and skipped groups rose from 5,103, 5,387 and 5,241 to 5,321, 5,456 and 5,585. It was not kept.
