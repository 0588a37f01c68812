# A publisher fills its uplink with its own copies

**Found by** testers of the core, the libraries and the operator's tools.

**How it showed.** On an uplink of 1.5 to 1.8 times the bitrate, a drain skipped four groups and gave `unavailable`. A cut darkened the channel for as long as it lasted, even where each side had a source of its own, and sometimes for good.

**Cause.** A publisher served a draining relay for 6 s beside the new one, and both sides of a cut, whatever its line carried. Probes wait behind media, so it then took sound relays for silent, dialled more, and sent its backlog again.

**Fix.** Once media or a probe has waited 400 ms, the publisher [sends one copy](../../docs/publishing.md#a-narrow-uplink). A relay says that it hears a publisher whose probes have stopped while its frames come.
A backlog is written in pieces of 16 KiB, so that a stale group can be given up part of the way, and one that will still be in time is not.
Sending one copy always was not tried: on a line with room, the overlap lets edges change ingress with no fault, and serves both sides of a cut.

**Tests.** `TestAPublisherDoesNotFillANarrowUplinkWithItsOwnCopies`, `TestAPublisherServesBothSidesOfACutIfItsUplinkHasRoom`, `TestAMoveOnANarrowUplinkFinishesAGroupThatIsNearlySent` and `TestAHiccupDoesNotCostAPublisherASideOfACut` in `client`.

**Cost.** A notice, `heard`, and a reading of the clock for each frame from our library. On a narrow uplink the smaller side of a cut loses that source, and a drain may take 9 s in place of 6.

**Still open.** After a pause or a cut on such a line, viewers can resume late, since a group has to be sent again. `TestAMoveOnANarrowUplinkResumesWithin3s` is marked as expected to fail.
These are the worst of ten times in a 2 s group, in the tests' model of a line: the seconds until the next relay has a fresh group, and the groups skipped.

| Line, in bitrates | Pause, queue of 16 KiB | Pause, 128 KiB | Cut, 16 KiB | Cut, 128 KiB |
|---|---|---|---|---|
| 1.3 | 3.6, 1 | 5.6, 2 | 5.6, 2 | 7.8, 3 |
| 1.5 | 2.9, 1 | 4.7, 1 | 4.2, 1 | 5.9, 2 |
| 1.9 | 2.6, 0 | 2.9, 0 | 4.1, 1 | 3.9, 1 |
| 2.5 | 2.4, 0 | 2.4, 0 | 3.6, 1 | 3.3, 1 |

Part of that is arithmetic. A relay knows of a cut after 1 s, and the publisher is at the next some 0.3 s later. A whole group then takes 2 s divided by the line, so under 1.2 times the bitrate none can come within 3 s.
The rest is spent in learning that the line is narrow, which a source that sends at its own pace cannot see beforehand: on a group that turns out stale, and on the copy to the old side.

**What was considered.** Leaving out every finished group, or sending the newest first, costs a group on lines that carry it in time. Judging the line by its first 200 ms would take TCP's slow start for a narrow line.

**What failed.** Each was tried at ten times in a group, on a line of 1.5 times the bitrate with a queue of about 128 KiB. The real runs had three relays and a proxy for the line. Unchanged, their ten cuts skipped 9 groups in one run and 13 in another.

| Tried | Result |
|---|---|
| Sending nothing to a silent relay while another is dialled or works | In the model, the worst pause went from 4.7 s to 3.5. The group that turns out stale takes the rest. |
| Holding back the copy to a side with no viewers for the new side's first second | The model skipped 3 groups for 8, and real relays 14. What was held then fills the line while the new side is still behind. |
| Leaving out that side's groups instead | Real relays skipped 9. The old relay often has yet to say that its viewers are gone, since it looks every 3 s. |
| The same, with a relay that looks every 0.2 s | They skipped 6, but the worst cut still took 6.0 s. The old side loses up to two groups on any line, also when the publisher then stays there or the cut heals, which fails three tests. |

The missing fact is the line's rate before the move. Told it, the model left out the stale group, and resumed in 2.2 s after nine pauses of ten, and in 3.5 s after the other.
A source whose frames are all of one size cannot learn it without sending padding. Working it out from the bursts of real keyframes was not reached.

**Since then,** [a second copy is spare, and the line is measured while a backlog is sent](../uplink.md). The marked test passes, and pauses and crashes keep every promise on real processes. So does a cut that isolates the relay. Wider cuts are [still open](../uplink.md#what-stays), marked for whole groups in `TestNoSingleFaultOnANarrowUplinkBreaksAPromise` in `client`.
The mark on `TestNarrowUplinks` in `test/promises` now allows only that the source shows as stalled on the side that it has left.
It shows so because its connection there is kept, with no media, to tell of a viewer. Closing that connection was tried. A viewer who then came to that side lost five to eight groups, in five cases of the tests in `client/sides_test.go`. It was not kept.

**But not for whole groups.** With seed 4802 and no late timer, `uplink-groups-cut` had three viewers skip a group and resume after 4.4 to 4.8 s. With seed 4206, on a busy machine, two resumed just after 3 s. Its mark allows P2 again. The cause was not traced.

**That is fixed, and was the viewer's fault.** The edge had the next group in time, and stock viewers got it. The Go library waited 1 s for another stream of the group that had been cut,
since a group that goes ahead has no notice to date it. That made the next one late or stale, after any fault that skips a group. Six runs with both those seeds and four others now keep P2.
The test is `TestAGroupThatWentAheadAndWasSkippedDoesNotHoldUpTheNext` in `client`. Wider cuts stay open.
