# A publisher exits when its relay answers late

**Found by** an independent, recorded check of a secured mesh.

**How it showed.** After a jump ahead, a publisher started 8 s before its relay. It exited with "out of order".

**Cause.** It had begun groups with its feed's own times. The relay's first word lowered them, and a track refuses a lower number.

**Fix.** `Publisher.Recount` drops the groups, ends the count and connects again. It is in the library, so it serves standard input, `--input` and `hitless ingest` alike.

**Test.** `TestRecountEndsTheCountAndGoesOnWithLowerNumbers` in `client`, and `TestAPublisherWhoseRelayAnswersLateGivesWay` in `test/feeds`.

**Tried.** At first it recounted only if a group had begun. But a track also remembers when its first frames were made, and then took every group for 1,000 s old.
