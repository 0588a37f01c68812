# HLS playlists bend four rules of the specification

This is open. hls.js and ffmpeg play through all four, and no Apple device has been tried. The first two rules conflict with what the mesh promises, and the promises were kept.

## A new segment within 1.5 target durations

With no source left, the rule is kept. With a source that is connected and late, the first gap comes 4 s after the group was due.

**The conflict.** For 2 s groups, the rule allows a group to be 1 s late. The default budget allows 2 s, and a lone source loses no group within it. After 1 s the relay has only a gap to list, and a gap cannot be taken back.
So it must break the rule, lose the group, or delay every player.

A lone encoder was paused three times for 1.5 s, each just before a group's end, in one run of 47 s for each row:

| The relay | The playlist stood still for | Groups lost | hls.js and Shaka | hls.js behind the playlist's end |
|---|---|---|---|---|
| **Waits, as it does** | 3.3 s, where 3 are allowed | 0 | No interruption | 4.9 s |
| Lists a gap in time | 2.5 s | 3 | Both stalled and skipped each time. Of 1,420 pictures they decoded 1,359 and 880. | 4.9 s |
| States a target of two periods | 3.3 s, where 6 are allowed | 0 | No interruption | 10.9 s |

Holding every segment back would also keep the rule: by 1 s to cover the budget, or by 3 s to cover today's wait. It adds that to every player's delay, and was not built.

## A discontinuity at a change of resolution, or of the picture's codec

A relay lists a new `EXT-X-MAP` alone.

**The conflict.** Each discontinuity raises the discontinuity sequence for good, and a player must find the same sequence at every relay that it moves to. But each relay chooses its source for itself, and keeps nothing across a restart.
One that played the standby during a cut would count two more than its neighbours, and [hls.js stops between them](hls-js-stops-at-a-relay-that-once-played-the-standby.md).

A count that is the same everywhere can depend only on the group's number. That means a discontinuity before every segment of every channel, at each of which a player may reset its decoder.
Ending the playlist keeps the rule too, and stops the players that the failover was for. Neither was built. A pair of one size and codec avoids the case.

## No segment outlasts the target duration

A long group from a source with no stated period is listed whole. Such a source may skip no number, so there is none for a second piece. A period in the line-up avoids the case.

## Apple's least of six segments

An unwatched channel's first player gets six. It gets three in two cases:

- **The channel has just begun.** The rule would keep its players waiting for 12 s. Gaps in front made up the six, and hls.js never started if it began in one.
- **Its ingress restarted under 12 s ago,** and so [has no more](hls-player-gets-404-at-a-relay-with-other-viewers.md).

**Tests.** `TestAChannelsFirstPlayerGetsSixSegments`, `TestAChangeOfPictureSizeHasADiscontinuity` and `TestAPlaylistMovesWithinOneAndAHalfTargetsWhileItsSourceStalls` in `internal/session/hls` are marked as expected to fail.
