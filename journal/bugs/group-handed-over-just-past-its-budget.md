# A library hands over a group just past its budget

**Found by** a second judge from outside, with its own workloads.

**How it showed.** Once, an application that had not read for 6 s got a group 4,003 ms old at a budget of 4 s. The earlier source was running at 95% of real time.

**Cause.** The last check of age had no margin, for the hand-over or for the error of a date.

**Fix.** Both libraries keep a hundredth of the budget, up to 40 ms. The run itself was not brought back, so the tests show only the missing margin.

**Test.** `TestAGroupIsHandedOverWithAMarginOrNotAtAll` in `client`, and its twin in `web/test/driver.test.ts`.

**Cost.** A group in the last 40 ms of the default budget is dropped.
