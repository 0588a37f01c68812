# The crowd of a site that is lost resumes late

**Found by** [the world](../storms.md#a-whole-site), with four sites at a fortieth of the size. A fifth to a quarter of the lost site's viewers skipped a group or more, and all of the library's played within 8 s.

**Cause.** Their spares are in the same site, so each needs a handshake elsewhere. Those take longer than P2 allows. They also [begin up to 0.4 s late](../lost-site.md), since the library first waits for its successor.

**Open.** `TestASiteThatIsCutOffMovesToTheOthers` in `internal/check/world` marks the skips.
