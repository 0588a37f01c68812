# A part outlasts `PART-TARGET` when a picture is held (open)

**Found by** a test of faults that users of other servers have reported.

**How it shows.** An encoder leaves out 0.6 s of pictures, and a part of 0.64 s is listed under a target of 0.534. At one picture a second every part is too long. hls.js and Shaka play those. Apple's player is reported to refuse such a playlist.

**Cause.** Parts are cut between samples, and a held picture is one long sample.

**Options.** These were checked against the sources of hls.js 1.7 and Shaka 5.3, and none was built.

| Option | Why not |
|---|---|
| List that segment with no parts | hls.js waits for parts, and then takes the next segment's as following on, so it loses the group. |
| List the rest of the held time as a gap part | hls.js goes on only at an independent part, so it loses the rest of the group. |
| State a shorter duration | Shaka places parts by their durations, and [Chromium drops the pictures after a step](../hls-parts.md). |
| A higher target | It may not change within a playlist, and every player's delay is three times it. |
| A part of filler data for the held time | This is the one to try, with an Apple device. It puts samples with no picture into live video for every player, which no browser or hardware decoder has been seen to take. |

**Test.** `TestAPictureThatIsHeldMakesNoPartLongerThanItsTarget` is marked as expected to fail.
