# Sound that is cut short and then late passes for a mute (open)

**Found by** a sweep of the simulator, seed 2100057633 with `-sources mixed`.

**How it showed.** A lone undeclared source without timestamps finished a group of each track early, and fell 11.7 s behind for good at the same moment. Its video was held back for 20 s. Its sound was served 12.2 s old.

**Cause.** After a short group and a silence, a track other than video that goes on at its usual pace is [taken to have rested](groups-after-a-rest-are-lost.md) (`mayRest` in `guess/events.go`).

**No rule is right in both cases.** The video seems to show the lag, but it is only assumed to be late. Take a source that finishes both groups early, sends nothing for 11.7 s, and goes on at its pace with the next numbers.

| It had | What follows is | So |
|---|---|---|
| Fallen behind | 12 s old | P3 forbids it |
| A still screen and a muted microphone | New | P2 and P4 require it |

Frames, numbers and times of arrival are the same on both tracks. Letting the sound go by the video would silence every such screen share for 20 s after a pause, so that was not done.
Timestamps, or a [declared period](../../docs/timing.md), tell the two apart.

**Test.** `TestSoundThatIsCutAndFallsBehindWithItsVideoIsOld` in `internal/check/sim`, marked as expected to fail.

**Since each track has [one clock](../one-clock.md).** With media time or a period it is dated rightly: `TestSoundWithAClockThatIsCutAndFallsBehindWithItsVideoIsOld`. It stays open only for a track with no clock, which a secured mesh refuses.
