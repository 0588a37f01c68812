# A token whose `nbf` is huge is accepted now

**Found by** an independent test of the transports.

**How it showed.** `"nbf": 1e30` was let in, and `"exp": 1e30` refused.

**Cause.** The JWT library's conversion to a time overflowed into the past.

**Fix.** Such a time is brought within range.

**Test.** Four rows in internal/auth/claims_test.go.

**Cost.** None that is known.
