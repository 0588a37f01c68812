# Under manual failback, no source can be taken while a track is silent on both

**Found by** an independent test of the operator's tools.

**How it shows.** The line-up lists a second sound track, which neither source sends. Every take is refused, as if the source were not sending.

**Cause.** A source counted as down if any of its tracks had stalled.

**Fix.** A source is sending if its picture is, or its sound if it has no picture. The command warns of a track that only another source has.

**Test.** `TestATakeIsRefusedUnlessViewersWillGetItsSource` in `internal/daemon/admin`.
