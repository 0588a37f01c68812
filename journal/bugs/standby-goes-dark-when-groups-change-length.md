# An undeclared channel goes dark if its groups change length soon after a failover

**Found by** a tester of the core. 9e1a9ae has it for longer groups. For shorter ones it came with the fix for a standby's wrong timescale.

**How it showed.** An undeclared pair cut aligned groups of 0.5 to 2 s, as scene cuts make them, and the main source was killed. The standby missed no frame, but viewers had nothing for 11.5 s and were told `unavailable`.
A lasting change did it too, in either direction, and also to a lone source that had moved.

**Cause.** A dead source tells the time for 20 s, by its last period. Uneven groups often look steady by chance, and each longer one then made the standby seem later.
Once the period had got shorter, the dead source's was taken for wrong, and the new one was counted over all groups since it stopped.

**Fix.** An undeclared source that was in step with the silent one, and whose ingress has seen enough of it, is its heir (`splice/heir.go`). Later groups are dated by the heir, less the lead that the other had.
A silent source with no heir is counted on by the longer of the two periods. The tester's six scenarios then held.
Video or sound with one frame to a group has no heir. Captions do, or a pause after even ones would cost the next four. A tester who read the fix found that such a standby, if it stamps frames as it sends them, was served 5 s late: its ingress can't tell a delay from a longer group. That was never in a release.
The same tester found that an heir that slows, with timestamps that stretch evenly, was served up to 8 s old. So an heir is believed only while its longer groups have the frames to show for it (`weigh`).

**Tests.** `TestAStandbyWhoseGroupsGetLongerPlaysOn`, `TestASourceWhoseGroupsChangeLengthAfterAMovePlaysOn`, `TestALateStandbyOfSinglePicturesIsNoHeir`, `TestAStandbyThatSlowsIsNoHeir` and `TestCaptionsGoOnAfterAFailoverAndAPause` in `internal/core`.

**Cost.** Groups that get longer in those 20 s with no more frames, single frames among them, pass for late until they are over. A slow source arrives just so, and freshness wins. An edge keeps up to 80 births for each undeclared source of a track.

**Still open.** With real processes, such a standby lost four groups and gave `unavailable`, where the last release lost one or two. `TestAStandbyWhoseGroupsGetLongerWithNoMoreFramesPlaysOn` is marked as expected to fail.
It sends the same bytes at the same times as the standby of `TestAStandbyThatSlowsIsNoHeir`, so no relay can get both right.

**Tried.** Taking only the unexplained time off the heir's dates. A standby that merely halved its frame rate then lost eight groups.

**Closed since, for sources with a clock.** An heir whose timestamps are known to be the media's is believed with no count of frames, because a slow source's would show it late. The marked test passes with media time, and so do both tests of heirs that slow, given their true timestamps.
`heir.go` stays for sources with no clock, whose tests need its weighing. Making a young source with a clock an heir at once served a stalled source's opening group 5.5 s old, so that wait stays too.
