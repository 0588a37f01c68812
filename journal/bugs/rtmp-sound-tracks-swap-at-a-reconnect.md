# RTMP's sound tracks swapped at a reconnect

**Found by** an outside workload.

**How it showed.** An encoder sent two AAC tracks. When it connected again, the header of track 1 came first, and `audio` carried that sound.

**Cause.** Names went by the order of arrival.

**Fix.** A track has the name that it would have if all lower ids had come before it. That holds for pictures too.

**Tests.** `TestAStreamsNameGoesByItsNumberAndNotByWhenItComes`.

**Cost.** A sender that leaves ids out gets other names than before: ids 0 and 2 are `audio` and `audio2`.
