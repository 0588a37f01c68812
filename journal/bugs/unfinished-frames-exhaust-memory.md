# One source's unfinished frames run a relay out of memory

**Found by** a tester of access and operations.

**How it showed.** A source left groups open one byte short of an 8 MiB frame. A relay with 1 GiB was killed after about 110 of them.

**Cause.** A frame was counted only once it was whole, in its feed's cache.

**Fix.** A frame over 4 KiB is counted at its stated size before it is read, against its session's token and against a tenth of the relay's memory (`internal/core/quota`).
At that limit the token that holds most loses the groups of its oldest frames. So many sessions gain nothing over one, and frames that never end keep nobody else's out.

**Tests.** `TestFloodOfUnfinishedFrames` in `test/e2e`; `TestTheOwnerWithMostLosesItsOldestFrames` in `internal/core/quota`.

**Cost.** A lock and a few small allocations for each such frame. Sources that share a token share its fate.
