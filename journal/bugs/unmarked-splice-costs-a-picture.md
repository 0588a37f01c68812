**Fix.** The recipes put `hitless mend` ahead of ffmpeg (`internal/format/mpegts`). A picture whose last packet has stuffing is whole, so it hides a jump that follows one.
It marks every jump for `hitless publish`, which drops the group only if pictures are missing from it too. It stops trusting stuffing on a stream that has had some within a picture.

**Test.** `TestTheRecipesLoseNoPictureAtASplice` in `internal/clients/grouping`, and `TestAJumpIsMarkedAndIsHiddenOnlyAfterAWholePicture` in `internal/format/mpegts`.

**Cost.** A receiver has two more processes. One picture in 184 fills its last packet exactly. Before an unmarked splice, the packets are then those of a longer picture that lost its end,
and only a decoder could tell, so its group is dropped. A feed in another codec, such as MPEG-2, is not mended.

**What failed**, with ffmpeg 5.1 alone, on those segments and on 12 feeds that each lost seven packets from within a picture:

| Change | Pictures of 1,000 at the splices | Damaged groups with all their pictures, of 12 |
|---|---|---|
| None | 982 | 0 |
| No `+discardcorrupt` | 1,000 | 12 |
| `-err_detect explode` in its place, with `$RECODE` | 1,000 | 3, and the picture is encoded again |
| `-max_packet_size 1000`, to have less in hand at the jump | ffmpeg crashed | |
