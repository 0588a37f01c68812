# A route is dropped just after it has been asked

**Found by** a sweep of fresh seeds: 930002326, crowded, with guessed sources.

**How it showed.** The only link to the last source came back with a round trip of 1.1 s. The edge asked over it at once, and withdrew the request 0.45 s later. Viewers resumed 2 s later than they could have.

**Cause.** A route that has left the plan is kept for 2 s. That ran out before its answer came, and routing took longer still to bring it back.

**Fix.** An active route that has been asked anew counts as needed while its answer is awaited, for up to 2 s (`prune` in `splice/candidate.go`).

**Test.** The simulator's `retired-route-is-asked-over-a-slow-link`.

**Cost.** Such a route that never answers is kept for up to 4 s after it was asked.
