# An encoder's dropped frames cost whole groups

**Found by** imitating a public report, with a lone RTMP encoder on a tight uplink.

**How it showed.** The encoder left out the last 0.6 s of every second GOP, and what it sent decoded. Viewers lost all four of those groups: 8 s for 2.4 s.

**Cause.** With `--frame-rate auto`, a gap of two pictures at a steady rate counted as a loss, even with no other copy to be had.

**Fix.** That rule is gone. Only proof drops a group: the transport's counters, H.264's `frame_num`, the mark of `hitless mend`, or `--frame-rate constant`. A gap [puts the group in doubt](group-in-doubt-is-served-though-the-partner-has-it.md), so a partner's fuller copy is preferred.
A hole at a group's very end may leave no frame to mark, so the ingress also flags a group of even pictures that ends early, unless the next follows straight on.

**Tests.** `TestALoneEncodersDroppedFramesCostNoOthers` and `TestDroppedFramesComeFromThePartner` in `test/feeds`, and `TestPicturesThatAnEncoderDropsCostNoOthers` in `internal/clients/grouping`.

**Cost.** Behind an ffmpeg that lacks `hitless mend`, a lone source's loss of several pictures passes for whole unless `frame_num` shows it. That holds in the middle of a group too. H.265's lists of references now do as much.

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

**What is left.** A publisher that starts during such a spell still exits, and blames the keyframe interval. A group that lasts over 3.5 s is lost, since no default budget has room for it.
AV1's references are not read, so if its encoder counts pictures, a gap on a boundary can still cost all until two keyframes are a group apart again.

## H.265, and a fragment for each GOP

**How it showed.** ffmpeg encoded live behind a filter that left pictures out for 16 s, and a viewer's pictures were compared with the encoder's. Each ran once, on a busy machine.

| Input | Pictures lost before | After |
|---|---|---|
| H.265 in MPEG-TS, three in ten left out | 200 | 0 |
| The same, 0.5 s across every second boundary | 5 | 0 |
| H.264, a fragment a GOP, 0.5 s across every second boundary | 222, and still dark at the end | 0 |
| The same with B-frames, the last 0.6 s of every second GOP | 364, and still dark at the end | 0 |

Five inputs with a fragment a picture lost nothing before either. Six that were first tried afterwards, at 24 to 60 pictures a second, lost no picture.

**Causes and fixes.**

- Nothing showed whether H.265 had lost a keyframe in a gap. Each of its slices lists the pictures that are kept for reference, and `fmp4.References` now checks that they have come. The cutter asks it as it does for H.264, and has no rule of its own for either. The same proof drops a group whose loss upstream used to pass.
- A publisher believed a long group's timestamps only if its next began under 1 s late. Where groups come at once, each begins a whole group late, so every long one made the source later for good. Such a group is now judged by its last frame.
- A GOP that was up to 0.37 s long waited for the next fragment. It now ends with its own.
- So did one that was short, in case it ended at a scene cut. A scene cut's fragment would come by the boundary, so the group goes out 0.4 s after that. Its sound had been tried as a witness, but ffmpeg cuts that short too.

**Cost.** If an encoder of such fragments hangs just after its first scene cut ever, that group is published short.

**Tests.** `TestPicturesThatAnEncoderOfH265SkipsCostNoOthers` and `TestNoGroupOfH265LacksAPictureThatAnotherNeeds` in `internal/clients/grouping`, and `TestPicturesThatAnEncoderSkipsCostNoOthersInFragmentsOfAGOP` in `test/feeds`, where ten of 14 cases failed before.
x265 gives every slice its own list, so lists that are named or derived are tested only with headers written for the test.

**What is left.** Sound keeps the old boundary when a group runs on. With a fragment for each GOP of 2.9 s, two of its groups were lost in 16 s.

## A whole GOP that is left out

**How it showed.** A lone RTMP sender left out every third GOP, and its sound went on. Viewers lost two groups each time.

**Cause.** A picture waits for the next, which shows its end and its length. So the group before the gap was finished at an age of 4 s.

**Fix.** A picture that fills its group, by both time and count, is published once the next is 0.4 s overdue. In MPEG-TS its packet must show that it is whole, by its length or its stuffing. That sender's viewers now lose only what it left out.
At first the sound told the time, which failed if that stopped too. A timer has replaced it. Three feeds that a script sent at their own pace lost 100 to 120 pictures before, and none after.

Any picture could have been published so. But one in the middle of a group would leave a hole, where it is now stretched over the gap. And if the group has had a gap already, the next picture may be no keyframe.

**With B-frames the channel went dark.** Such an encoder decodes the keyframe after the gap before it, so that group's decode times spanned 4 s. The source then passed for late: by MPEG-TS, RTMP and MP4 alike, ffmpeg's viewers lost 375 pictures and were still dark at the end.
Those two or three decode times are now moved after the gap. Smaller gaps are left as they are, since they cost nothing, and the last release would stamp them differently.

**Tests.** `TestAGroupDoesNotWaitForTheNextThatItsEncoderLeavesOut` and `TestALastPictureThatIsCutOffWaitsThoughSoundGoesOn` in `internal/clients/transmux`, and `TestAnEncoderWithBFramesThatLeavesOutGOPsStaysOnTheAir` in `test/feeds`.

**What is left.** ffmpeg itself holds the last two pictures before the gap until it is over, with or without its muxer's interleaving. So its viewers still lose the group before. To publish that without them would be to pass a group that was cut short for whole.
