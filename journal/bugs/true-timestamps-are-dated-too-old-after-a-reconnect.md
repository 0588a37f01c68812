# A live group is dated too old after a stall and a reconnect (partly open)

**Found by** a developer who ran `TestTrueTimestampsGiveTrueAges` beyond its default seeds, in virtual time.

**How it showed.** Both sources are undeclared, stall and reconnect. With seed 971, video with still pictures whose timestamps start anew had a live group dated 3 s too old, which is over the default budget.
With seed 160, a frame of sound is dated 0.26 s too old.

**Cause.** With seed 971, no steady period was known yet, so the numbers dated the new connection by the longest group so far. Still pictures had left that at 1.2 s, where groups began 2 s apart.

**Fix.** The time from one group's start to the next counts too, as far as both timestamps and arrivals bear it out (`noteSilence` in `guess/guess.go`).

**Test.** `TestTrueTimestampsGiveTrueAgesWithAStallAndAReconnect` in `internal/core/ingress`.

**Cost.** None was seen in 3,000 seeds.

**Still open.** Three of those seeds date a group 0.26 to 0.62 s too old: 160, 1182 and 1671. With 160 it is a frame that the next has overtaken. Their causes were not traced, and the test's case of seed 160 is marked as expected to fail.

**Since each track has [one clock](../one-clock.md).** With media time, what is marked above passes in `TestWithMediaTime`. It stays open only for a track with no clock, which a secured mesh refuses.

**Tried.** No [removal of one branch](../unavoidable-breaches.md#removing-a-guess) of the guess mends what is open without breaking another test.
