# A ladder at 29.97 fps ends when its first rendition stops

**Found by** an independent test of the clients.

**How it shows.** Send one MPEG-TS feed with two renditions, at 29.97 fps with a keyframe in 60, to both sources of a pair with the default `--group`. Leave out the first rendition's PID from 10 s on.
About 20 s later `video1` stops too, and both publishers exit with "video1 has no keyframe at each 2s group boundary". With the PID left in, it plays on.
The manual advises `--group 2.002s`, but only so that two sources agree on their numbers from the start.

**Cause.** Each group is 2 ms longer than `--group`, and `Cutter.picture` in `internal/clients/grouping/grouping.go` moves the grid only for the lead track's keyframes. No other track takes the lead, so the rest drift out of the tolerance.

**Fix.** Another rendition [takes the lead](first-rendition-takes-the-others-off-the-air.md).

**Test.** `TestASecondRenditionOutlivesTheFirstAtAFractionalRate` in `internal/clients/transmux`.
