# A live group is dated too old after a stall and a reconnect (open)

**Found by** a developer who ran `TestTrueTimestampsGiveTrueAges` beyond its default seeds, in virtual time.

**How it shows.** Both sources are undeclared, stall and reconnect. With seed 971, video with still pictures whose timestamps start anew has a live group dated 3 s too old, which is over the default budget.
With seed 160, a frame of sound is dated 0.26 s too old.

**Cause.** Not traced.

**Test.** `TestTrueTimestampsGiveTrueAgesWithAStallAndAReconnect` in `internal/core/ingress` is marked as expected to fail. A fix was not reached.
