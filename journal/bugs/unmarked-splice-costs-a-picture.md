# A splice that resets the continuity counters unmarked costs a picture

**Found by** a tester who read the fix for [a lost datagram](lost-datagram-spoils-a-group.md), which caused it.

**How it showed.** Twenty MPEG-TS segments of 2 s were joined end to end and sent to the manual's UDP receiver. Nothing was lost on the way, but 18 groups had 49 pictures of 50, with no warning from `hitless publish`.
With `--frame-rate constant` each such group was dropped, viewers got `unavailable`, and the publisher exited after seven. A partner on the same feed would drop the same groups.

**Cause.** When a counter jumps, ffmpeg marks the picture that it is collecting as corrupt, and `+discardcorrupt` drops it. A picture whose length is not given ends only when the next begins,
so at a splice that is the whole picture before. `hitless publish` reads MP4, which has neither the counters nor the mark.

**Fix.** The recipes put `hitless mend` ahead of ffmpeg (`internal/format/mpegts`). A picture whose last packet has stuffing is whole, so it hides a jump that follows one.
One in 184 fills its last packet exactly. That is whole if the programme table's counter jumps there too and the next picture is on time, since a loss that short cannot reach from one table to the next.
It marks every jump for `hitless publish`, which drops the group only if pictures are missing from it too. It stops trusting stuffing on a stream that has had some within a picture.

Its first form refused packets of 192 and 204 bytes, and could exit at 64 KiB of noise in mid-feed, though ffmpeg alone took both. A tester who read the fix found that.
It now finds the size from the first two packets, and refuses only input that does not begin as MPEG-TS (`TestPacketsMayComeWithATimeOrWithParity`, `TestAFeedOutlastsABurstOfNoise`).

**Test.** `TestTheRecipesLoseNoPictureAtASplice` and `TestTheRecipesLoseNoPictureThatFillsItsLastPacketAtASplice` in `internal/clients/grouping`, and `TestAJumpIsMarkedAndIsHiddenOnlyAfterAWholePicture` in `internal/format/mpegts`.

**Cost.** A receiver has two more processes. Where a picture fills its last packet and the table doesn't show the splice, the packets are those of a longer picture that lost its end.
Only a decoder could tell, so its group is dropped, and `TestTheRecipesLoseNoSuchPictureWhereCountersDoNotBeginAgainAtZero` is marked as expected to fail. A feed in another codec, such as MPEG-2, is not mended.

**What failed**, with ffmpeg 5.1 alone, on those segments and on 12 feeds that each lost seven packets from within a picture:

| Change | Pictures of 1,000 at the splices | Damaged groups with all their pictures, of 12 |
|---|---|---|
| None | 982 | 0 |
| No `+discardcorrupt` | 1,000 | 12 |
| `-err_detect explode` in its place, with `$RECODE` | 1,000 | 3, and the picture is encoded again |
| `-max_packet_size 1000`, to have less in hand at the jump | ffmpeg crashed | |
