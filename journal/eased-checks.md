# Were the checks eased?

A model that wrote none of the changes read every test, judge and scenario that has changed since dcde4000, and the excuses of the drill's judge.

## Tests whose expectation changed

| Test | Change | Verdict |
|---|---|---|
| `TestInputThatCannotWorkNamesTheOptionToChange` | Its wandering keyframes were replaced, since a feed that starts well no longer ends the command. | The old input is back, in a test that demands the same advice in the log. |
| `TestAPairKeepsOneCountThroughRandomStepsAndRestarts` | 11 seeds pass by an allowance for a sender that resumes where it stopped. | Right in kind, since such a sender is late. But it held from the story's start, and borrowed the publisher's own threshold. It now begins at the restart and has its own number. All 2,500 runs pass. |
| `TestAPlayerGoesOnThroughANewCountOrPeriodAtEveryRelayThatSawIt` | After groups halve, an old player's playlist may be 1 s further behind. | A recorded cost of keeping its segments' length. The comparison is still exact. |
| `TestManualFailbackWaitsForTheOperator`, the tests of splits, `TestPublishAndWatchOutliveTheirRelaysAndEndCleanly` | One edge's failover no longer binds the mesh, and one missing relay holds back `ended`. | They follow changes of design, and are as exact as before. |
| `TestAReceiverThatStartsCutOffCountsTheWrapsOnceItIsLinked` | It started both sources at once, and failed whenever the one with no wrap began its count first, since the older count now wins. | The source that has counted the wrap now starts first, as it must have. The demands are the same. The checker made this change itself. |
| Tests of mesh protocol 4 | Deleted, or moved to protocol 5. | That protocol is gone. |

The rest are as strict or stricter. The eight drills that were held only to the promises now also have a bound on their freezes and hits, and may skip nothing.

## The judge's excuses

Each of the first nine was switched off in turn, over 1,500 crowded and 1,500 narrow seeds of the simulator.

| Excuse | Seeds that need it | Verdict |
|---|---|---|
| `awaitedAt` | 0 | Sound. It only says which group is the one that a failover may skip. |
| `finish` | 0 | Sound. It uses when a group really ended. |
| `passable` | 0 | Sound. No mesh keeps up on a link with under three quarters of the bitrate. |
| `connected` | 0 | Sound. P2 needs a path. |
| `usable` | 0 | Sound. A source with another count cannot follow. |
| `yieldsToDeath` | 0 | Sound. A longer link is no death, and the death's own clock runs. |
| A fresh pace after an excused group | 0 | Sound. |
| A third change of source | 0 | Lenient by one for a viewer whose first source was the right one. |
| A group is owed only if its path was up when it began | 1 | Lenient by up to a group after a heal or a start. |
| `stranded`, `cutShort` | Read only | They excuse a stock viewer whose one relay is dead. `cutShort` forgives a whole burst. |

## Tries at the remaining gaps

| Gap | Try | Result |
|---|---|---|
| No taken source is demanded during a slow link, a starved relay or a drain | Switched off, over 400 seeds with `-takes` | All pass. It stays: a taken source must still fail over from a path that is too slow, and the judge has no rule for when that is. |
| A third change of source | A limit of two, on the same seeds | All pass. Not adopted, since it was not run on whole relays. |
| No group is owed that began before a heal | Owed from its end, on the same seeds | The same. |
| A marked test that may pass | `scripts/test` now names each that did | Ten in one run and eleven in another. |
| A relay that exited with 1 as it started | 500 starts and kills on the same ports, on busy cores | None exited. The drill and the test meshes keep the log of one that does. |

## Later tries

| Gap | Change | Result |
|---|---|---|
| A third change of source | Tried: only a viewer's first run of changes at a relay may have three. | Not kept. With three sources and two drains, three changes are right (`TestThreeSourcesSettleAfterTwoDrains`). |
| A group that began soon after a heal | It is owed if its source and path worked throughout it, and for 3 s before its end. | Its lateness still doesn't count: in `faults/source-pairs`, such a first group after an outage came 469 ms late. The same seeds fail as before, of 1,000 each that were plain, `-crowded`, `-narrow`, `-lossy` and `-takes -lineup`: none, none, 3, 5 and none. |
| Viewers under `failback: manual` | `TestViewersStayOnTheStandbyUnderManualFailback` gives random meshes one death, and demands that nobody goes back. | It holds in the stories of 2,100 seeds. With any kind of fault, 11 of 2,000 went back. Seven of those were a move, a drain or a new price, which are no failovers. The others were a one-way cut that left a dearer path, the edge's own pause, a link of half the bitrate and a source that left out a track for 0.7 s. They have since been [traced](bugs/manual-failover-after-a-cut-fails-back.md). |
| The HLS auditor accepts any end that has a successor | It accepts one only after a new count. | All pass, but for the test of a source that sends nonsense, whose groups change their length. That one keeps the old rule. |
| `cutShort` forgives a whole burst | Tried: no time for the port. | Not kept. It owed a stock viewer a group that was still in its dead relay's port, and P2 binds only while that relay lives. |
