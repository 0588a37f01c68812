# A loss in a still picture passes for a repeat

It came with the fix for [repeated datagrams](repeated-datagram-spoils-a-group.md), and never was in a release.

**Found by** a tester who read that fix.

**How it showed.** A feed of colour bars lost one or two datagrams, at each place in turn. With two encoder settings of seven, `hitless mend` marked no loss in 6 of 344 and 14 of 360 cases, and passed on a keyframe that lacked its end. Before that fix it marked them all.

**Cause.** The keyframes of a still picture are alike. After a loss, the rest of one equalled packets of an earlier one, and was left out as a repeat. If that and the loss came to a multiple of 16 packets, the counter showed no jump.

**Fix.** Within a picture, a run of repeats does not begin at a packet whose content has come twice already, or just after one that was like an earlier one (`repeats.go` in `internal/format/mpegts`).

**Test.** `TestALossInAStillPictureIsNotTakenForARepeat`. The feeds above now have every loss marked.

**Cost.** A datagram that comes twice within a still picture's keyframe counts as a loss, so its group is dropped. Some repeats within silent sound are passed on too: for 19 of 100 repeated datagrams of a feed with silent MP2, where none had been. What ffmpeg then makes of them was not measured.
A loss that begins at the second packet of the first keyframe that is like another can still be hidden, once in 256 times.
