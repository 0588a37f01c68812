# A take on a narrow link can make a group late (open)

**Found by** `go run ./bench/sim -takes -floor -seeds 3000 -first 400000`: 6 fail, against 2 without takes. One of the six has no take once it is shrunk.

**How it shows.** In seed 401757 the only link carries 1.65 copies of two tracks, and is still bringing a joiner's 10 s budget. Both tracks leave their source for the taken one.
The picture's copy waits behind what was queued, counts as late, and is fetched from the old source again, after 3.007 s. The picture then stays there for a hold while the sound does not.
In the other four a fault strikes besides, much as in [a failover on such a link](failover-on-a-narrow-link-resumes-late.md). They were not traced.

**Tried.** Holding the take back while the active route queues at a link that the taken one crosses mends that seed. It was left out, since a link that always queues would then never obey.

**Test.** `TestATakeWhileAJoinerCatchesUpOnANarrowLink` in `internal/check/sim`.
