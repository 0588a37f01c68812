# The RTMP recipe rounds pictures' times, and groups are delivered short

**Found by** a tester of the libraries and connectors.

**How it showed.** A screen sent 5 pictures a second for 6 s, and then 30. Every later group had 57 of its 60 pictures, and most of those coincided. A phone's feed lost a picture in 2 groups of 35.

**Cause.** ffmpeg's encoder takes its time base from the frame rate that it saw at the start. A group's last pictures were rounded onto the next boundary, and dropped there.

**Fix.** `$RECODE` has `-enc_time_base:v 1:90000`. Both of the tester's cases then passed.

**Test.** `TestTheRecipesEncodeAScreenThatSpeedsUpAtItsOwnTimes` in `internal/clients/grouping`.

**Cost.** Users must copy the new recipe, on both sources of a pair together.
