# A source that makes up a gap with a short group goes dark (open)

**Found by** a tester who read the fix for [late sources whose groups get shorter](uneven-groups-without-timestamps-hide-lateness.md), which causes it.

**How it shows.** Every fifth keyframe of an undeclared source comes 0.4 to 1.6 s late, and its group ends when the next is due. With real processes on lite-04, viewers were twice dark for 10 s in under a minute. The last release lost nothing.
In virtual time, one such gap of 1.5 s is enough, and so are repeated gaps of 1.6 s with true timestamps. A source that is 3 s late and catches up by dropping frames loses ten more groups.

**Cause.** A source that is late by its numbers gains nothing from a group with fewer frames (`byNumber` in `guess/clock.go`). So each gap stays on its account for 20 s, and they add up.

**Why no relay can get it right.** Without times of capture, a source that falls behind and then has a scene cut sends the same bytes at the same times. That one is really late, and freshness wins.

**Tests.** `TestASourceThatMakesUpForALateKeyframePlaysOn` and `TestASourceThatCatchesUpByDroppingFramesIsOnTimeAgain` in `internal/core` are marked as expected to fail.
`TestASourceThatIsLessThanAGroupLateKeepsItsAgeAtASceneCut` is the late twin, and passes.

**Tried.**

- Applying the rule only to a source that is a period late or more. Every late keyframe then played, with real processes too, but the twin was served at the age of 3.6 s to a budget of 3 s.
- Believing a short group only if it puts the source right on time. Gaps of 1 s still left viewers dark.
