# A transit's crash cuts a group that could go on

**Found by** an independent recorded check of the core.

**How it shows.** An edge has two paths to a source, through different transits, with round trips of 20 and 24 ms. The active transit is killed in mid-group. Every stream viewer's 25 early frames are withdrawn, and the same frames start to come again 0.1 to 0.2 s later.
It showed in three runs of three, and with lone sources and pairs, library and stock viewers. No group is lost or late. [Failover](../../docs/failover.md#hedging) says that the group continues from the next frame, as it does if the transit is only paused.

**Cause.** `Splicer.stream` cut the open group as soon as its route broke, before the witness had brought a frame. A first reading of the code blamed the route's release, which comes seconds later.

**Fix.** A broken path withdraws nothing. Only another source, a signal or the group's age does.

**Test.** `TestAGroupGoesOnOverAnotherPathWhenItsTransitFails`, in `internal/check/sim`.
