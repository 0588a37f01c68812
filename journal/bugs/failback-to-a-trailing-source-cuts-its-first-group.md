# A failback to a source that trails cuts its first group, again and again

**Found by** a sweep with `-budget 2800ms`, in 9 seeds of 700. Under the default budget it takes groups of about 3.2 s, which are too long for P2 anyway.

**How it showed.** The cheaper source trailed by 450 ms. Each failback opened its group, cut it two frames short, and delivered the other source's, with no fault (P5). Only viewers of early frames saw that.

**Cause.** Near the end of the budget a route counts as late, unless its group is not yet due and will still be fresh. That excuse came after the rule that a route which has supplied nothing gets no grace.

**Fix.** The excuse comes first (`keepsGroup` in `splice/verdict.go`). All nine seeds pass. Two others of that sweep still fail, and were not traced: 9400000002 keeps too many feeds open, and 9400000582 goes on carrying a second copy.

**Test.** The saved scenario `trailing-source-keeps-its-first-group`.
