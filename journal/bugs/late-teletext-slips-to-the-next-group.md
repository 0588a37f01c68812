# Teletext that comes after its group slips to the next (open)

**Found by** a review of the design.

**How it shows.** A change for 1.9 s that comes at 2.1 s shows from the group that begins at 2 s.

**Cause.** Subtitles travel within their pictures' group, which is finished at its last picture.

**Why it stays.** Up to that picture, this feed is the same as one with no change. The first needs the group held, for up to the second by which a muxer may send teletext late. The second needs it sent at once, or every group of a subtitled channel is that late. The change keeps its own time, and is not lost.

**Test.** `TestASubtitleThatComesJustAfterItsGroupsLastPictureIsInThatGroup` in `internal/clients/grouping` is marked as expected to fail.
