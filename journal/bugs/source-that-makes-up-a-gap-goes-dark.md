# A source that makes up a gap with a short group goes dark (partly open)

**Found by** a tester who read the fix for [late sources whose groups get shorter](uneven-groups-without-timestamps-hide-lateness.md), which caused it, and by the check of the promises from outside. It was never released.

**How it showed.** Every fifth keyframe of an undeclared source came 0.4 to 1.6 s late, and its group ended when the next was due. On lite-04, viewers were twice dark for 10 s in under a minute.
A lite-04 standby that stayed 0.5 s behind was dated 100 ms older with each group, and a failover to it went dark.

**Cause.** A source that was late by its numbers gained nothing from a group with fewer frames (`byNumber` in `guess/clock.go`), so the gaps added up. The same rule took away the allowance for drift from groups that were full.

**Fix.** The rule holds only for a source that is a period late or more, and for a group that is markedly short.

**Tests.** `TestASourceThatMakesUpForALateKeyframePlaysOn` and `TestASourceWithoutTimestampsThatStaysLateIsNotDatedEverOlder` in `internal/core`.

**What no relay can tell.** Without times of capture, a source that falls behind and then has a scene cut sends the same bytes at the same times as one that catches up.

| It is late by | The relay takes it | So | Marked as expected to fail |
|---|---|---|---|
| A period or more | To be still late | One that catches up by dropping frames loses ten more groups | `TestASourceThatCatchesUpByDroppingFramesIsOnTimeAgain` |
| Less | To have caught up, as the last release does | One that is 1.6 s late is served 3.6 s old to a budget of 3 s | `TestASourceThatIsLessThanAGroupLateKeepsItsAgeAtASceneCut` |

Freshness does not win in the second row. With groups of 2 s such a source is within the default budget, and the other answer darkens healthy sources with no fault.

**Tried.** Believing a short group only if it puts the source right on time. Gaps of 1 s still left viewers dark.
