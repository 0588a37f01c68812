# A group whose pictures the feed lost is published as whole

**How it showed.** A UDP receiver lost the last 1.4 s of a group's picture. Viewers got the group with 15 of its 50 pictures, and HLS had an unmarked hole.

**Cause.** The cutter finished an open group at the next keyframe, whatever lay before that. It knew of a loss only by a sample that was stretched far into the next group.

**Fix.** `grouping/rate.go` learns whether a track's frame rate is constant. If it is, a gap of two or more pictures anywhere in a group aborts the group, whether ffmpeg
left a hole or stretched a sample. A group that is followed by a keyframe two or more groups on is aborted at any rate.

**Test.** `TestOnlyAGroupThatLostPicturesIsDropped` and `TestAnEncoderThatKeepsSkippingPicturesStaysOnTheAir` in `internal/clients/grouping`.

**Cost.** A lone source loses the whole group, where viewers had a part of it. A screen that goes still after 4 s of steady motion loses up to two groups, and then none
until it has been steady for 30 groups.

**Still open.** A loss passes for the encoder's own pause if it is of one picture, or in a source's first two groups, or from the third damaged group in a row until 30 whole ones.
`TestALossThatLooksLikeTheEncodersOwnPauseDropsItsGroup` is marked as expected to fail. The timestamps are then those of a variable frame rate, which
`TestStillPicturesNeverCutAGroupShort` and `TestAVariableFrameRateLosesNoFrame` require to be published whole: the first has a still in its second group. Pictures lost
before an IDR leave no trace in the bitstream either. H.264's `frame_num` could show a lost reference picture in mid-group; that was not tried.
