# `hitless publish` advises `--group 501ms`, which loses pictures

**Found by** a tester of the libraries.

**How it showed.** A feed at 29.97 had a keyframe every 15 pictures, which is 500.5 ms. With the advised 501 ms, 14 pictures were left out, and no number was skipped.

**Cause.** The advice was rounded to a millisecond. The keyframes then crept earlier, and once one was 15 ms before a boundary it was taken for a scene cut.

**Fix.** The advice is exact to a microsecond. That of the warning is the mean of the groups so far, since RTMP rounds each, and the warning now comes for groups that are too short as well.
A keyframe that comes one group after the last, to within that rounding, opens its group however early it is.

**Test.** `TestAGroupLengthThatIsSlightlyWrongCostsNoPictureAndIsPutRight` in `internal/clients/grouping`.

**Cost.** None. With a `--group` that is wrong either way, a partner that starts later can still count differently, as the warning says.
