# A viewer of several tracks skips a group when it moves on a modest line

**Found by** a tester who read the fix for [a move taken for a jam](a-viewer-of-several-tracks-takes-a-move-for-a-jam.md).

**How it showed.** Eight viewers took four tracks of 400 kbit/s over 60 ms, and their relay paused. The first group that the next relay brought was the one after, up to 8 s later, which breached P2.
The table has the groups skipped in each drill, of about 730, on a busy machine. No drill in its last column breached a promise.

| `scenarios/lines/` | Released | At worst | After the first fix | Now |
|---|---|---|---|---|
| `several-tracks.yaml`: 8 Mbit/s, whole groups | 13, 15, 20 | 35, 37, 39, 44, 45 | 0, 0, 0, 4, 4, 5, 10 | 0 in eight |
| `narrow-move.yaml`: 5 Mbit/s, the default delivery | 51 | 71 | 47, 34 | 19 to 25 |

**Cause.**

1. A library gives a relay whose notices come late up to 450 ms more before it calls it silent. With several tracks, notices wait behind the other tracks' groups, and that counted as lateness.
2. The move began only when a group was missed, which left the line too little of the 3 s and of the budget.
3. While the new relay's groups filled the line, tracks that had had nothing yet asked further relays, whose copies shared it.

**Fix.** A notice that follows another track's is late only by the time since the last bytes, in both libraries. The other two causes have [the fix for lossy lines](viewer-skips-at-a-move-on-a-lossy-line.md).

**What is still skipped** is the one group that P2 allows, where the relay pauses while that group is on a line of three times the bitrate.
The group is 2.6 s old by then. Half a second to notice, 0.2 s to connect and the line's time take it past the 3.5 s that [a lone source's groups](groups-over-budget-after-the-earlier-source-has-gone.md) have.

**Tests.** `TestNoticesThatWaitBehindOtherTracksDoNotDelayAMove` and `TestTracksThatQueueAtTheNextRelayAskNoOther` in `internal/policy/move`, whose traces the browser library answers too, and:

    go test ./test/e2e -v -run TestDrillAViewerOnAModestLineMovesInTime -lines

**Cost.** A viewer of several tracks has only the patience that the first notice of each burst teaches it, as a viewer of one track has. In one drill of `faults/crowd.yaml` with two tracks, 3,000 viewers dialled no more than before. A relay at its capacity was not drilled.
A track that the new relay cannot serve, and says nothing of, asks the next up to 1 s later while other tracks arrive.

**Tried.** Leaving out the wait behind any bytes gave no skip in four drills, but a late relay's bytes can overtake their own notice, so viewers left relays that were merely late (`TestARelayThatGrowsLateIsNotLeft`).
Leaving out only the bytes of tracks whose notice had come still skipped 26 to 34.

**Once a lone source's groups had their whole budget,** one drill of each skipped 0 on `several-tracks.yaml`, 5 on `narrow-move.yaml` and 0 on `lossy-move.yaml`, on a busy machine. The mark stays.

**Without the doubt,** which a lone source no longer carries, `narrow-move.yaml` skipped 15 and 22 groups, against 17 and 22 for ae1f77f5 beside it on a busy machine. So the doubt was not the limit. `several-tracks.yaml` skipped none in one drill.

**The missing fact is the port's rate,** so the sum above was not the limit either. A relay without `egress` started such viewers' groups up to 1.3 s after they were whole.
In virtual time, each of eight seeds of `narrow-move.yaml` skipped 8 to 29 groups, and 3 of 24 skipped some before any fault. With `--egress 1Gbit` none of 24 skipped any, though 2 to 7 of the 8 viewers froze. Real processes skipped 19, 12 and 15 without it, and none in three runs with it.
`TestMoversOnANarrowLineSkipNothingIfEgressIsStated` holds that. The drill keeps its mark without `egress`. `several-tracks.yaml` skipped none in eight seeds, and has lost its mark.

**That was a wrong guess too.** With `--egress 100Gbit` the same seeds skipped just the same groups as with none. There were two causes.

1. Groups under 124 KB went ahead in batches only where a known port called for it. Otherwise all four tracks began at their end, and took 0.64 s of the line.
   They now also go ahead once a probe has found a line still busy after 300 ms, while under a quarter of the cores' room is taken. Eight seeds then skipped nothing, though 2 to 8 viewers still freeze.
2. [Losses on the lines passed for the port's.](../lines-or-port.md)

The drill on real processes then skipped nothing in three runs, and lost its mark. A busier relay still sent such groups whole, since three writes for everybody cost about half as much CPU again.

## Batches for each viewer

**Fix.** A library viewer of groups between 16 and 124 KB has one confirmed after its first. If two running take 250 ms more than the round trip, its cursor cuts batches for it alone, on its own timer,
and holds their ends (`cursor/narrow.go`). The others pay one ping each, and viewers of thinner groups nothing. The rule for the whole relay is left only for larger groups.

All runs are in virtual time, with eight viewers. Each cell has the groups skipped and the viewers who froze, summed over the seeds. "Busy" is one core at 3 or 4% of its speed.

| | Seeds | Before | Batches | **Batches and holds** |
|---|---|---|---|---|
| `narrow-move.yaml`, busy | 12 | 347, 57 | 16, 33 | 14, 52 |
| The same with one track, idle | 6, 6 and 12 | 8, 13 | 0, 3 | 4, 49 |
| Three source failures, one track, idle | 4 | 0, 1 | 0, 32 | 0, 0 |
| The same with four tracks, busy | 4 | 93, 27 | 0, 32 | 0, 32 |

Without holds, groups came so much sooner than a second copy that every source failure froze the player. So holds were chosen, though more viewers then freeze at a move.
Dropping the rule for the whole relay altogether froze 47 instead of 36 in six seeds with tracks of 600 kbit/s.

**Left.** Viewers on such lines still freeze at a move, and those of several tracks at a source failure: each hold allows for one track's time on the line.
Two seeds of twelve at the busy relay skip groups, against all twelve before. Those that were looked at skipped in their first 10 s, with no fault, as five seeds did before.

**Tests.** `TestMoversOnANarrowLineSkipNothingAtABusyRelay` has lost its mark. `internal/session/send/narrow_test.go` has two more.
`TestViewersOnPoorLinesAreUnharmed` has the freezes that are left, and is expected to fail.

## Holds that allow for all of a viewer's tracks

These are the viewers of 32 who froze, with four tracks on 5 Mbit/s, in virtual time. Nobody skipped, and the promises held.

| | The source stalls at 5% | 75% | 95% | The relay pauses at 20% | 90% |
|---|---|---|---|---|---|
| As it is | 0 | 27 | 27 | 0 | 29 |
| The hold counts every track's bytes | 0 | 19 | 27 | 32 | 29 |
| So do the rules for slow lines | 19 | 19 | 19 | 31 | 31 |

Neither was kept.

Nor was a quicker move. With a spare connection for every viewer, and with an earlier question too, 46 of 48 froze at the pause at 90%, as without them. The longest gap went from 3,286 to 3,281 ms, in six seeds.

[The fixed age](../fixed-age.md) has since ended those freezes, and `TestViewersOnPoorLinesAreUnharmed` has no mark.
