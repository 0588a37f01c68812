# hls.js loses subtitles that come in parts

**Found by** `hls-pairs.test.ts`, in another of its arrangements.

**How it showed.** With no fault, a player of parts showed one subtitle and then none for the 12 s that it was watched. Of 40 players on three busy cores, nine lost 1.5 s or more after their first subtitle.

**Cause.** The seek with which hls.js starts cancels a load of subtitles in mid-segment, and it does not fetch the rest of those parts. Why some players then stopped for longer was not traced.

**Fix.** Subtitles are listed in whole segments, as packed audio is. That adds no delay, since a group is whole before its first part is listed, and takes a quarter of the requests. None of 40 players then lost any.
Shaka then showed none, as `hls-pairs.test.ts` found: it numbers a whole segment by `EXT-X-DISCONTINUITY-SEQUENCE`, and a part as if there were no such tag. Playlists with low delay now leave that tag out, which means the same.

**Test.** `TestSubtitlesAreListedWholeBesideAPictureInParts`.
