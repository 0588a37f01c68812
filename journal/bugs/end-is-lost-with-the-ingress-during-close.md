# Viewers get `unavailable` for `ended` when the ingress fails during `Close`

**Found by** a tester who read the fix for [the last groups before `Close`](last-groups-before-close-are-lost.md).

**How it showed.** An ingress was killed 0.2 s after a Go source had begun to close. `Close` returned nil, and the viewer got every group and then `unavailable`. A pause of the ingress did the same at any time in those 0.2 s.

**Cause.** The publisher took an answered probe and 200 ms as proof that the mesh knew of its end. The relay might still be waiting for trailing groups, and the publisher no longer probed it.

**Fix.** The relay answers the end with the notice `departed`, and again 100 ms after it has withdrawn the source. Until then the publisher goes on probing, and takes its last groups and its end to another relay if that one fails.
A relay of an older release sends no such notice, so there it hangs up once a probe has been answered 200 ms later.

At first it did not wait for that answer. A relay that paused between answering the first probe and sending its notice then passed for an older one, and the end was lost. The test below found that, in about one run of 15.

**Test.** `TestCloseTakesTheEndToAnotherRelayUnlessTheFirstHasPassedItOn` in `client`, with a crash or a pause at every 10 ms of `Close`.

**Cost.** A notice, and `Close` takes about 100 ms longer, or a round trip with an older relay.
