# A small relay that movers have filled stays so

**Found by** an independent test of crowds.

**How it showed.** Two edges shared 81 viewers, and one was drained and restarted. 83 s later they had 81 and 0, and a failover froze about 30.

**Cause.** A relay shed viewers only to a neighbour with 100 fewer, however full it was.

**Fix.** A relay that is over its limit for newcomers sheds whatever the difference (`site/refer.go`).

**Tests.** `TestASmallEdgeThatMoversHaveFilledHandsSomeBack`, in `internal/check/world`.
