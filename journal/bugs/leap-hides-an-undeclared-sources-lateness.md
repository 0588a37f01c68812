# A small leap in the timestamps hides that much of an undeclared source's lateness (open)

**Found by** the developer who was fixing a related bug.

**How it showed.** A lone undeclared source was 3 s late when its timestamps leapt 1.5 s. Its groups were then served 5 s old.

**Cause.** With no declared period, a step of up to three quarters of a group is taken for a still picture. A source that shows one while it catches up sends the same frames at the same times.

**Way round.** Declare the period. A standby that is on time shows the lateness too.

**Test.** `TestABacklogIsOldThoughItsTimestampsLeap/undeclared/1.5s_at_44s` in `internal/core`, marked as expected to fail.

**Tried.** Nothing. Going by the numbers would make such sources late after each still picture.
