# A mover loses a group that the standby has

**Found by** a drill at scale, and reduced to `scenarios/faults/mover-pause.yaml`.

**How it showed.** The viewers' relay paused just after the main source had come back. At the next relay nobody watched the track.
18 of 20 viewers skipped a group that the standby had whole, and 8 waited over 3 s.

**Cause.** The start of a mover's subscription never reached the splicer, which took any first group of the best source.

**Fix.** The start is passed on (`port.Resumer`). A relay that fetches a silent neighbour's tracks asks for every fresh group in the same way.
Until the first delivery, a route whose groups begin after one that is needed is in trouble, as long as another source may have that group (`splice/mover.go`).
The ordinary hedge then fetches it, and the ordinary failback returns to the main source. The drill's hit is 297 ms, with no skip.

**Tests.** `TestAMoverGetsTheGroupsThatOnlyTheStandbyHas` and two more in `internal/check/sim/mover_test.go`, and the drill.

**Limits.** A track's numbers never fall, so a mover who comes after the first delivery gets nothing from before it. With groups of 2 s such a group is stale anyway.
A mover who comes over a second after its group's end can find it held to be stale: a source that has yet to end a group may be 500 ms early.
