# One viewer at a site's ingress cancels the edges' reserve

**Found by** an independent test of the operator's tools.

**How it shows.** A site has two edges of 20 Mbit/s, and an ingress that has no `public-address` and that the audience does not list. One `hitless watch` runs at the ingress. Viewers of 300 kbit/s come slowly, and the edges admit about 100. When one crashes, 41 to 43 lose their picture for good (P2).
Without that one viewer, 52 are admitted and nobody is harmed. dcde4000 keeps no reserve.

**Cause.** The reserve counted the whole free port of any relay that had a viewer, though the others don't know the way to it.

**Fix.** A relay that is not public counts for none of a public one's viewers, who need list no other. For the viewers of one that is not public either, it counts for no more than its own audience (`Member.portFor`).
It also counts towards the gaps between slots only by its part of the audience.

**Cost.** Where only some edges are public, and every viewer lists them all, the site keeps more room than it needs. In a site with no public relay, each monitor still takes its own bitrate off the reserve.

**Tests.** `TestOneViewerAtAnIngressLeavesTheReserveAsItWas`, in `internal/core/site`, and `TestASiteWithNoPublicAddressKeepsItsReserveBesideAMonitor`, in `internal/check/world`.
