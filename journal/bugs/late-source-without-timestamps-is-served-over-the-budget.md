# A late or slow source without timestamps is served over the budget

**Found by** the check of the promises from outside. The last release has both cases.

## Whole groups that fall behind

**How it showed.** A lone undeclared lite-04 source sent each group at once, and fell 5 s behind. In about one run in ten its groups were delivered 5 s old: `go test ./test/promises -faults -run 'TestPromises/^odd-late-for-good-alone$'`.

**Cause.** The few milliseconds that such a group takes to read are uneven, so the track can need five groups or more to be steady. Until then a silence is owed (`guess/early.go`).
Each group was taken to need a period to arrive, so one that came at once paid off a period. And of two turns, the stall's own could be taken for the period.

**Fix.** A group needs a period less its source's rest. Of two turns, the shorter counts.

**Test.** `TestALateSourceOfWholeGroupsIsNotServedStale` in `internal/core`. Of 1,500 seeds none fails, where over half did.

## Single frames that slow

**How it showed.** A lite-04 source of a frame every 100 ms slowed to half speed about 5 s after it was asked, while its standby was away. Groups came over the budget, at first by 63 to 129 ms.

**Cause.** A slower pace showed only once two windows of 3 s had agreed on the usual one (`guess/slowing.go`). Up to 2% of each step was also forgiven for good.

**Fix.** Two windows of 1 s give a rough pace meanwhile, against which steps over a quarter longer count. What was forgiven is charged once the source is late.
A window no longer takes in the backlog after a silence, which could make a healthy source look slow.

**Test.** `TestSingleFramesThatSlowSoonAfterTheyAreAskedForAreNotServedStale` in `internal/core`. In 480 runs of healthy sources on uneven lines, one loses groups where five did.

**Cost.** A source that catches up at an even pace for its first 2 s, over a quarter faster than real time, is then taken to have slowed.

**What no relay can tell.** A source that slows in its first 2 s, or by less than a quarter in its first 6 s, arrives like one that was catching up, or whose line was. Taking every faster start for the true pace would darken any source that opens with a backlog.

**Tried.** Trusting the brief windows as closely as the long ones. Healthy sources that send in batches then lost groups.
