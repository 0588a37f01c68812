# A group whose pictures the feed lost is published as whole

**Found by** a tester with real encoders and players.

**How it showed.** A UDP receiver lost the last 1.4 s of a group's picture. Viewers got the group with 15 of its 50 pictures, and HLS had an unmarked hole.

**Cause.** The cutter finished an open group at the next keyframe, whatever lay before that. It knew of a loss only by a sample that was stretched far into the next group.
The timestamps of a loss are those of an encoder that pauses, so they cannot settle it.

**Fix.** `grouping/rate.go` aborts a group with a gap, whether ffmpeg left a hole or stretched a sample, on any of three grounds:

- The operator gave `--frame-rate constant`. One missing picture is enough. It is not the default, since it would take a feed with uneven pictures off the air.
- H.264's `frame_num` skips in that group (`fmp4/references.go`). A skip without a gap in time is let pass, since an encoder may reset the count.
- MPEG-TS's continuity counter jumps in that group. `hitless mend`, which the receiver recipes put ahead of ffmpeg, adds a NAL unit to the last picture before each jump, and ffmpeg copies it into the MP4.
  The publisher takes it out again. One missing picture is enough, in any group.

A fourth ground was a gap of two pictures at a steady rate. That [dropped whole groups of an encoder that skips frames](dropped-frames-cost-whole-groups.md), and is gone. The figures below for `auto` are from before that.

A group that is followed by a keyframe two or more groups on is aborted at any rate.

**Test.** In `internal/clients/grouping`: `TestOnlyAGroupThatLostPicturesIsDropped`, `TestADeclaredFrameRateSettlesWhatAGapIs`, `TestAnEncoderThatKeepsSkippingPicturesStaysOnTheAir`,
and through ffmpeg `TestAReceiverDropsTheGroupsThatItsFeedDamaged`, `TestTheRecipesPublishNoGroupThatLostAPicture` and `TestTheRecipesTakeAnEncodersOwnPauseForNoLoss`.
Without `hitless mend`, in 168 runs with two random losses each (H.264 with and without B-frames, 29.97, H.265), `constant` let no short group
pass. `auto` let 92 pass, each short of one picture or among the first two.

**Cost.** A lone source loses the whole group, where viewers had a part of it, and exits if seven in a row are damaged.

**What failed.** Ending a group's last picture at the group's nominal length left a step of 2 ms at 29.97 frames a second, so that rate never counted as steady.
H.264's `fixed_frame_rate_flag` was not used: it is the encoder's setting, and ffmpeg can feed a variable rate to an encoder that has it.

**Still open.** Without `--frame-rate constant`, a loss that neither `hitless mend` nor `frame_num` shows passes for the encoder's own pause. `frame_num` has no trace at a group's end, for a B-frame that nothing depends on, in other codecs, or after ffmpeg has re-encoded.
`TestALossThatLooksLikeTheEncodersOwnPauseDropsItsGroup` is marked as expected to fail. `TestStillPicturesNeverCutAGroupShort` and `TestAVariableFrameRateLosesNoFrame`
require groups with just such timestamps to be published.

**No rule on the MP4 can close that.** Take a feed without B-frames, and remove the last picture of a group. Nothing refers to that picture, and the next keyframe resets every count.
An encoder that was never given the picture can write those very bytes. The first group is short and must be dropped; the second is whole, and to drop it loses what a lone source sent.
So the fact has to come from outside the MP4: from the transport, through `hitless mend`, or from the operator, through `--frame-rate`.

**A loss of a multiple of 16 packets** does not show in the pictures' counter, which has four bits. `hitless mend` therefore also marks a pause in the pictures across which the counter of the sound or of a table jumped.
Of 40 such losses of one H.265 picture, none had been caught, and now 22 are (`TestTheRecipesPublishNoGroupThatLostSixteenPackets`). It costs a group whose encoder paused just as only sound or tables were lost.

**Still open** if no other counter jumps, which is the marked half of that test, or if the other PID's next packet comes after the group's end. The first leaves no trace in the transport.
The second would need every pause to be held for up to 0.5 s, until the next table, which was not built.

**Since MPEG-TS is read natively** ([native-ingest](../native-ingest.md)), SRT's and RTP's numbers abort the group first-hand, whatever the count of packets and the frame rate.
`TestALossCostsTheGroupsThatItTouchesAndNoOthers` in `transmux` loses each run of 1, 3, 7 and 16 packets in turn. What is above stays open for bare UDP, RTMP and ffmpeg.

**With a partner,** viewers now get [its copy of a group that is in doubt](group-in-doubt-is-served-though-the-partner-has-it.md). What is above stays open for a lone source.

**A line-up does not help.** A count of frames shows a missing picture, as `--frame-rate constant` does, and nothing that an operator can state shows bytes missing within one. P1 covers only the losses that the input could show.
