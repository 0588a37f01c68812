# An encoder's dropped frames cost whole groups

**Found by** imitating a public report, with a lone RTMP encoder on a tight uplink.

**How it showed.** The encoder left out the last 0.6 s of every second GOP, and what it sent decoded. Viewers lost all four of those groups: 8 s for 2.4 s.

**Cause.** With `--frame-rate auto`, a gap of two pictures at a steady rate counted as a loss, even with no other copy to be had.

**Fix.** That rule is gone. Only proof drops a group: the transport's counters, H.264's `frame_num`, the mark of `hitless mend`, or `--frame-rate constant`. A gap [puts the group in doubt](group-in-doubt-is-served-though-the-partner-has-it.md), so a partner's fuller copy is preferred.
A hole at a group's very end may leave no frame to mark, so the ingress also flags a group of even pictures that ends early, unless the next follows straight on.

**Tests.** `TestALoneEncodersDroppedFramesCostNoOthers` and `TestDroppedFramesComeFromThePartner` in `test/feeds`, and `TestPicturesThatAnEncoderDropsCostNoOthers` in `internal/clients/grouping`.

**Cost.** Behind an ffmpeg that lacks `hitless mend`, a lone source's loss of several pictures passes for whole unless `frame_num` shows it. That holds in the middle of a group too, and H.265 has no such count.

## Skipped pictures that move a keyframe

**Found by** trying other inputs of that kind, with x264 behind a filter that left out pictures.

**How it showed.** An encoder that skipped 0.5 s across every second boundary was dark for 15 s. So was one that skipped three pictures in ten, with `-g 50`. In virtual time 24 of 54 such feeds lost pictures, up to 22 s in a row.

**Causes.**

- A gap at a boundary was taken for the loss of its keyframe, so the cutter sought a new grid. It found none while no two keyframes were a group apart.
- With B-frames and uneven pictures, no group could run on at all.
- An encoder holds some pictures, so a gap shows in the decode times well after the wait for it, and the publisher's timetable took it for a leap. Each long group then made the source later for good, until it was `unavailable`.

**Fix.** A late keyframe that is the first picture after its boundary opens the group. A group runs on over a gap if H.264's `frame_num` shows that nothing was lost there, and over any boundary that has no gap. A publisher believes the timestamps of a long group that it has finished, if that took as long to come, or leaves its source under 1 s late.
At first it believed them all. A source that was 2.6 s late, and whose timestamps leapt by 0.8 to 1.5 s, then passed for live, as `TestABacklogIsOldThoughItsTimestampsLeap` showed. Eight inputs from x264 lost the same with the condition as without.

Weighing a step against the last four waits was tried first. It passed 97 of 100 random feeds, but real x264 looks further ahead, and two inputs of MP4 were dark for 20 s.
Finding the grid again from any two keyframes under 1.75 groups apart cut one loss on MP4 from 7.7 s to 3.5 s. But it took a quick restart for such a pair, and lost 1.6 s of sound there, so it was undone.

Groups that stay long belie their period. If a source died meanwhile, edges went on counting by its last length, and its partner lost 6 s once the groups were short again. They now go by the feed's times.

**Tests.** `TestPicturesThatAnEncoderSkipsCostNoOthers`, `TestAFailoverWhileAnEncoderSkipsPicturesCostsNoOthers` and `TestRandomSkippedPictures` in `test/feeds`. Their encoders put keyframes on the clock, count time from the last, or count pictures.

**What is left.** A publisher that starts during such a spell still exits, and blames the keyframe interval. A group that lasts over 3.5 s is lost, since no default budget has room for it. H.265 has no such count, so if its encoder counts pictures, a gap on a boundary still costs all until two keyframes are a group apart again, which was up to 7.7 s.
So can one in MP4, which does not show whether the next picture is a keyframe. With a fragment for each GOP and B-frames, a group that lacks its end is lost, since only the next fragment shows that it has ended. Its sound was tried as a witness, but ffmpeg cuts that short too. In such fragments a keyframe that is put off by just one picture also cost two groups.

## A whole GOP that is left out

**How it showed.** A lone RTMP sender left out every third GOP, and its sound went on. Viewers lost two groups each time.

**Cause.** A picture waits for the next, which shows its end and its length. So the group before the gap was finished at an age of 4 s.

**Fix.** A picture that fills its group, by both time and count, is published once sound has gone on for 0.4 s without another. In MPEG-TS its packet must show that it is whole, by its length or its stuffing. That sender's viewers now lose only what it left out.

Any picture could have been published so. But one in the middle of a group would leave a hole, where it is now stretched over the gap. And if the group has had a gap already, the next picture may be no keyframe.

**Tests.** `TestAGroupDoesNotWaitForTheNextThatItsEncoderLeavesOut` and `TestALastPictureThatIsCutOffWaitsThoughSoundGoesOn` in `internal/clients/transmux`.

**What is left.** With no sound the group is still lost. That includes ffmpeg behind a filter that leaves out a GOP: three such inputs by SRT and RTMP lost two groups of pictures and one of sound, before and after. A timer would be needed, and a `transmux.Feed` has none, since it belongs to its reader's goroutine.
