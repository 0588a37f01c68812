# A rolling restart leaves both sources at one relay

**Found by** an independent test of the operator's tools.

**How it showed.** With main listing relays a and b, and backup b and a, the runbook's loop left both at a for good, and every channel had `shared_path`.

**Cause.** A publisher moved at a drain or a failure, and nothing took it back.

**Still open.** [Going home](../going-home.md) cured it, but could move a source behind links that can't carry it, and was undone. The runbook says to restart such a source.

**Test.** `TestAfterARollingRestartEachSourceGoesHomeUnnoticed`, in internal/check/world, is marked as expected to fail.
