# Which of the splicer's rules can go

**Problem.** `internal/core/splice` had 5,625 lines, and `Splicer` had 280 methods. Many were added for one failing seed. The guess was that the fixed age and later rules had made hundreds of lines needless.

**Result.** It was wrong. Four rules of 125 could go, with 32 lines.

## Method

Each rule is a function that gives a verdict, or notes something. A copy of the package let each be switched off. It was run against the tests of `internal/core` and the simulator in which it had mattered.
Rules that no test missed were then switched off together, under those suites and `test/feeds`. Most of the rest were tried on 120 to 300 neighbours (`-near`) of the scenarios that use them.

| Rules | What happened without them |
|---|---|
| 89 | A test failed at once. |
| 10 | A slower test failed. |
| `outdates`, `trailsTooFar`, `idleDetour`, `cannotWaitToRead` | **Every test passed, but neighbours broke a promise:** 40 of 300, 10 of 300, 3 of 120 and 1 of 120, where none did with the rule. Each now has a saved scenario. |
| `addsNothing`, `mayOutrank`, `nextIsNear` | 2 to 3% more bytes between relays, or 1% more changes of source. They stay. |
| `aboutToFinish`, `leavesJoinerOut`, `startsInTime` | Nothing changed. They are deleted. |
| `aboutToSend` | It mattered in none of about 1,000 tests. It is deleted. |
| The other 15 | They stay. Tests of `test/feeds` failed without them as a group, or they guard a promise or a documented setting, or they were not tried alone. |

`statedToRest`, which serves tracks that may rest, mattered in none of those tests either. It needs one.

So a green suite does not show that a rule is needless. Its scenario may only have drifted past the case.

With those four gone, and with [one penalty](one-penalty.md) and [one count of false alarms](one-grace.md), fresh seeds gave:

| Before, and after | Seeds | Failures | Froze | Changes of source |
|---|---|---|---|---|
| `-crowded` | 1,500 | 0, 0 | 0, 0 | 2,925, 2,912 |
| `-takes -lineup` | 1,500 | 0, 0 | 3, 3 | 3,348, 3,352 |
| `-sources mixed` | 700 | 0, 0 | 0, 0 | 784, 784 |
| `-lossy` | 700 | 1, 1 | 1, 1 | 746, 745 |
| `-budget 2800ms` | 700 | 11, 11 | 0, 0 | 723, 722 |

The same seeds failed in both builds, and nobody skipped.

## What was moved

Endings, events and the lead that events and state follow are now packages: `splice/ending`, `splice/events` and `splice/lead`. They see the feeds and a few questions (`view.go`), and no route. Sweeps of 1,200 seeds gave the same totals before and after. The boundary costs about 170 lines.
The choice of a state track's group was already in `core/state`. What is left in `state.go` drives the sink.

## What stands in the way

The lines pay for behaviours that tests demand. To lose hundreds, one of those must go: links with under twice the bitrate (`backlog.go`, `primary.go`, `behind.go` and `cramped.go`, 470 lines), taken sources that trail (`trail.go`, 94), or [short budgets](one-grace.md) (97).
