# A source that changes its relay loses a long group

**Found by** the check of the promises from outside.

**How it showed.** An ingress died over 4 s into a group. The publisher sent that group again, but viewers skipped it and were told `unavailable`.

**Cause.** Until an edge asked, the new ingress kept only 4 s, and dropped the group as stale.

**Fix.** An ingress keeps two of a declared period at least.

**Test.** `TestALongGroupSurvivesItsSourcesMove` in `internal/core`.

**Cost.** Memory for two groups of each declared track whose groups last over 2 s.
