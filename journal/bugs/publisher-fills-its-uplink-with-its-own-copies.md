# A publisher fills its uplink with its own copies

**Found by** testers of the core, the libraries and the operator's tools.

**How it showed.** On an uplink of 1.5 to 1.8 times the bitrate, a drain skipped four groups and gave `unavailable`. A cut darkened the channel for as long as it lasted, even where each side had a source of its own, and sometimes for good.

**Cause.** A publisher served a draining relay for 6 s beside the new one, and both sides of a cut, whatever its line carried. Probes wait behind media, so it then took sound relays for silent, dialled more, and sent its backlog again.

**Fix.** Once media or a probe has waited 400 ms, the publisher [sends one copy](../../docs/publishing.md#a-narrow-uplink). A relay says that it hears a publisher whose probes have stopped while its frames come.
Sending one copy always was not tried: on a line with room, the overlap lets edges change ingress with no fault, and serves both sides of a cut.

**Tests.** `TestAPublisherDoesNotFillANarrowUplinkWithItsOwnCopies`, `TestAPublisherServesBothSidesOfACutIfItsUplinkHasRoom` and `TestAHiccupDoesNotCostAPublisherASideOfACut` in `client`.

**Cost.** A notice, `heard`, and a reading of the clock for each frame from our library. On a narrow uplink the smaller side of a cut loses that source, and a drain may take 9 s in place of 6.

**Still open.** After a pause or a cut on such a line, viewers resume in 3.5 to 4.8 s, since the open group has to be sent again. Leaving it out brings the next no sooner.
`TestAMoveOnANarrowUplinkResumesWithin3s` is marked as expected to fail.
