# A backlog on a narrow link costs a fresh group (open)

**Found by** the check of the promises from outside, once. The lead brought it back with a scenario for `test/promises`.

**How it showed.** A lone source stalled for 5 s and sent its backlog, over a link of 1.33 copies. The group that ended 3.3 s later arrived 1.3 s late, and a viewer with a budget of 3 s skipped it.

**Test.** `TestSequences/backlog-on-a-narrow-link` is marked as expected to fail.
