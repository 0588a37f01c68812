# ffmpeg loses its sound at a relay that missed a restart

**Found by** the author of the bookmarks, who listed it in `docs/playing.md`.

**How it showed.** A source restarted from 0, and ffmpeg then moved from a relay that had counted on to one that had not. It played no more sound.

**Cause.** The second relay raised the numbers, but served the source's own timestamps. ffmpeg ignores discontinuities and reads whichever track is earliest, so once the picture had gone back it never came to the sound.

**Fix.** A leap also adds whole hours to the timestamps: one, plus those by which they went back, plus those that the player's first relay had added when it joined. The segment's URL names them, as in `video.7_1.m4s`, so any relay can answer.
Only the `moof` boxes are rewritten, one at a time as they are sent, so a player that reads nothing holds no copy. ffmpeg then kept its sound after restarts from 1,000 s, from 5 hours and from Unix time.

**Test.** `TestTimestampsRiseForAPlayerThatMovesToARelayThatMissedARestart` and `TestAPlayerThatLeaptAtAnOlderRelayKeepsItsURLs` in `internal/session/hls`, and `TestLaterMovesOnlyTheTimestamps` in `internal/format/fmp4`.

**Cost.** A cache holds a second copy of each segment for such players. ffmpeg still plays the whole playlist that it leaps to, so it repeats up to five segments.
A player that joined at an older relay [may keep that relay's leap](hls-js-stops-at-a-leap-after-hours-on-air.md), with no hours, since hls.js stops at a number that names another URL.
