# A slow source without timestamps is served however late it runs

**Found by** the check of the promises from outside.

**How it showed.** A lite-04 source of one frame a group ran at half speed, and its groups were delivered 13 s old. A period in its URL was no help.

**Cause.** Its slower arrivals became the new period at once, and contradicted the declared one after three groups.

**Fix.** A declared period that has held is not contradicted by the same frames in more time. An undeclared track is held to the pace that it kept for 6 s (`guess/slowing.go`). What is left cannot be known: an undeclared source that is still slow after 40 s sends just what one with a lower frame rate would, and is taken for that.

**Test.** `TestASlowSourceWithoutTimestampsIsNotServedStale` in `internal/core`.

**Cost.** Such a track that really lowers its frame rate is unavailable until those 40 s are over, or, if declared, until it reconnects. Sound is spared if its source's video keeps time.
