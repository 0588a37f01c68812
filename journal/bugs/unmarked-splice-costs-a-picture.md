# A splice that resets the continuity counters unmarked costs a picture

**Found by** a tester who read the fix for [a lost datagram](lost-datagram-spoils-a-group.md), which caused it.

**How it showed.** Twenty MPEG-TS segments of 2 s were joined end to end and sent to the manual's UDP receiver. Nothing was lost on the way, but 18 groups had 49 pictures of 50, with no warning from `hitless publish`.
With `--frame-rate constant` each such group was dropped, viewers got `unavailable`, and the publisher exited after seven. A partner on the same feed would drop the same groups.

**Cause.** When a counter jumps, ffmpeg marks the picture that it is collecting as corrupt, and `+discardcorrupt` drops it. A picture whose length is not given ends only when the next begins,
so at a splice that is the whole picture before. `hitless publish` reads MP4, which has neither the counters nor the mark.

**Still open.** The "unmarked" case of `TestTheRecipesLoseNoPictureAtASplice` in `internal/clients/grouping` is marked as expected to fail. The flag stays in the recipe:
such a feed breaks MPEG-TS's rules and can be mended at the sender, while any feed can lose a datagram, which without the flag spoils the rest of a group that the standby has whole.

**What was tried**, with ffmpeg 5.1, on those segments and on 12 feeds that each lost seven packets from within a picture:

| Change | Pictures of 1,000 at the splices | Damaged groups with all their pictures, of 12 |
|---|---|---|
| None | 982 | 0 |
| No `+discardcorrupt` | 1,000 | 12 |
| `-err_detect explode` in its place, with `$RECODE` | 1,000 | 3, and the picture is encoded again |
| `-max_packet_size 1000`, to have less in hand at the jump | ffmpeg crashed | |
| `-mpegts_flags +initial_discontinuity` at the sender | 1,000 | not affected |
| `-omit_video_pes_length 0` at the sender, which can give the length only of a picture under 64 KiB | 1,000 | not affected |

A fix needs a stage that reads MPEG-TS before ffmpeg does. A picture's last packet nearly always has stuffing, which would show that the picture was whole. That stage was not built.
