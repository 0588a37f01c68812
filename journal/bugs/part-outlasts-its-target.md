# A part outlasts `PART-TARGET` when a picture is held

**Found by** a test of faults that users of other servers have reported.

**How it shows.** An encoder leaves out 0.6 s of pictures, and a part of 0.64 s is listed under a target of 0.534. At one picture a second every part is too long. hls.js and Shaka play those. Apple's player is reported to refuse such a playlist.

**Cause.** Parts are cut between samples, and a held picture is one long sample.

**Options.** All but the last were only checked against the sources of hls.js 1.7 and Shaka 5.3.

| Option | Why not |
|---|---|
| List that segment with no parts | hls.js waits for parts, and then takes the next segment's as following on, so it loses the group. |
| List the rest of the held time as a gap part | hls.js goes on only at an independent part, so it loses the rest of the group. |
| State a shorter duration | Shaka places parts by their durations, and [Chromium drops the pictures after a step](../hls-parts.md). |
| A higher target | It may not change within a playlist, and every player's delay is three times it. |
| A part of filler data for the held time | It puts samples with no picture into live video for every player, which no browser or hardware decoder has been seen to take. |
| **Parts that have a time and no sample** | Chosen. The held picture and those share its time equally, so every part begins where the playlist says. |

In Chromium, hls.js and Shaka each played 25 s with holds of 0.6 and 1.4 s, and 25 s at one picture a second, with no error. They showed 465 and 463 pictures, against 479 and 454 before, in one run each on a busy machine.

**Test.** `TestAPictureThatIsHeldMakesNoPartLongerThanItsTarget`, in `internal/session/hls`.

**What is left.** The parts around a held picture can be under the 85% of the target that the specification asks. No Apple player has been tried.
