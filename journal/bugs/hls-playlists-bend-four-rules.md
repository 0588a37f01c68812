# HLS playlists bend four rules of the specification

This is open. hls.js and ffmpeg play through all four, and no Apple device has been tried.

| Rule | What a relay does | Why |
|---|---|---|
| A change of resolution, or of the picture's codec, has a discontinuity | A new `EXT-X-MAP` alone | Each relay chooses its source for itself, so it would count its own discontinuities, and [hls.js stops between two that differ](hls-js-stops-at-a-relay-that-once-played-the-standby.md). A count that is the same everywhere can depend only on the group's number. |
| A new segment comes within 1.5 target durations | With a source connected and late, the first gap comes 4 s after the group was due | The rule leaves 1 s. A failover to a standby that lags may take longer, and a gap cannot be taken back, so the group would be lost. With no source left, the rule is kept. |
| No segment outlasts the target duration | A long group from a source with no stated period is listed whole | Such a source may skip no number, so there is none for a second piece. Ending the playlist would stop its players. |
| Apple: a playlist has six segments at least | The first player gets three if its relay already has moq-lite viewers of the track, or the channel has just begun | A track's numbers only rise, so a relay can't go back for more. An unwatched channel's first player gets six. Gaps in front made up the six, and hls.js never started if it began in one. |

**Tests.** `TestAChannelsFirstPlayerGetsSixSegments`, `TestAChangeOfPictureSizeHasADiscontinuity` and `TestAPlaylistMovesWithinOneAndAHalfTargetsWhileItsSourceStalls` in `internal/session/hls` are marked as expected to fail.

**What avoids them.** A pair of one size, and a period in the line-up. Holding every segment back by 3 s would keep the second rule, and add that to every player's delay.
