# A group is delivered as whole with frames missing and others doubled

**Found by** a review of the core, before the fixes began.

**How it showed.** The source sent `a b c d e f`, and the edge had `a b c e e f`, marked whole. It took a link whose media was held up, an edge that
changed between two paths to one source, and that source reconnecting and sending its group again: 6 of 400 seeds on whole cores.

**Cause.** Frames carry no index between relays. `Feed.begin` ignored a `Begin` that skipped more frames than the copy had, or that was stale, but left the copy open with its old cursor.
The frames that followed were stored in the wrong places, and the next resumption made up the count.

**Fix.** A copy is aborted whenever its `Begin` is ignored.

**Tests.** `TestResumedGroupHasItsOwnFrames` and the model `TestEveryCopyIsAPrefixOfItsGroup` in `internal/core/feed`; `TestDeliveredGroupsHaveTheirOwnFrames` in `internal/core`,
which keeps the six seeds that failed. All 400 pass with the fix.

**Cost.** None: the aborted copy is fetched again, from the frames that it has.
