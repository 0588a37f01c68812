# One viewer at a site's ingress cancels the edges' reserve

**Found by** an independent test of the operator's tools.

**Open.**

**How it shows.** A site has two edges of 20 Mbit/s, and an ingress that has no `public-address` and that the audience does not list. One `hitless watch` runs at the ingress. Viewers of 300 kbit/s come slowly, and the edges admit about 100. When one crashes, 41 to 43 lose their picture for good (P2).
Without that one viewer, 52 are admitted and nobody is harmed. dcde4000 keeps no reserve.

**Cause.** `Member.portForMovers` counts the whole free port of any relay that has a viewer, though the others don't know the way to it.

**Test.** `TestOneViewerAtAnIngressLeavesTheReserveAsItWas`, in `internal/core/site`, is expected to fail.
