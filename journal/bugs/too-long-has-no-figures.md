# A `too long` signal has no figures

**Found by** the check of the promises from outside.

**How it showed.** Its detail was empty in 10 of 14 signals.

**Cause.** The figures come in a notice, which the subscription's reset overtakes.

**Fix.** Both libraries wait for the notice: Go for 200 ms, and a browser for up to 500 ms. Without it, Go names the budget.

**Test.** `TestTooLongNamesTheBudget` in `client`, and its twin in `web/test/driver.test.ts`.

**Cost.** The signal is that much later.
