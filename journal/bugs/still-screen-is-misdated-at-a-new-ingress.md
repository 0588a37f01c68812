# A screen that has just gone still is misdated at a new ingress (open)

**Found by** the developer who fixed [frame rates](change-of-frame-rate-misdates-groups.md).

**How it shows.** A screen goes from 25 pictures a second to one in 2 s, and its publisher changes relay 4 s later. Its groups are then dated 1.95 s too early, which leaves nothing of the default budget, until it has been still for 20 s.

**Cause.** The publisher still states births by the old rate. The new ingress has seen no earlier group, and takes a whole frame off them. A slow source that is late by a frame sends it exactly the same, and freshness wins.

**Test.** `TestAScreenThatHasJustGoneStillKeepsItsDatesAtANewIngress` in `internal/core`, expected to fail.

**Not tried.** Only the publisher knows which it is, so it would have to state the cover with each birth. That changes the protocol of both libraries.
