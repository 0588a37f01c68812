# A viewer who raises its budget after `too long` hangs with no signal

**Found by** a review of viewers' sessions and the transports.

**How it showed.** Groups lasted 10 s. A viewer that asked again at once with 6 s had no group and no signal after 40 s.

**Cause.** The core signals only when its condition changes. The subscription waited for word on its larger budget, and none came.

**Fix.** The core has 3 s to take the new budget. If the condition still stands then, the viewer gets `too long`. It costs nothing.

**Test.** `TestALargerBudgetThatIsStillTooShortIsToldSo`, in `internal/session/send`.
