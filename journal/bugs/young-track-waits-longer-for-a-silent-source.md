# A young track waits longer for a silent source (fixed but for its first group)

**Found by** [rehearsals of full size](../full-size.md), where a stall had a hit of 278 ms at p99 and an ingress's pause 375, against a target of 250.

**Cause.** A source's grace of 190 ms runs from when its group usually arrives. A new route guessed 150 ms for that way, and each group only halved the error. The rehearsals' edges had few viewers, who changed channel, so many routes were new.

**Fix.** The first group that is timed replaces the guess (`learnDelay` in `splice/pace.go`). In virtual time, with one seed:

| The stall comes after the first viewer by | 1.5 s | 3.5 s | 5.5 s | 7.5 s |
|---|---|---|---|---|
| Hit at p99 before, ms | 372 | 290 | 241 | 221 |
| Now | 372 | 220 | 201 | 201 |

**Left.** Until a group has been timed the guess stands, which is within the target's maximum of 600 ms. The rehearsal of 12 relays already had 208 ms just before this fix, so which routes are young at a fault is a matter of chance. That of 60 real relays was not run again.

**Test.** `TestAYoungTrackLeavesAStalledSourceWithinTheTarget`, in `internal/check/world`.
