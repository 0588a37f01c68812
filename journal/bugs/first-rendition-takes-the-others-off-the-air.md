# A fault in the first rendition takes the others off the air

**Found by** an independent test of the clients.

**How it shows.** Send one MPEG-TS feed with two renditions and 2 s groups to both sources of a pair, and run `hitless watch --lines --track video1`. Only the first rendition's PID has faults.

| The first rendition | Result |
|---|---|
| Stops for 3 s, returns for 0.5 s between keyframes, and stops for good | `video1` is `unavailable`. Both publishers then exit with "14s of video1 has come and made no group". |
| Loses three keyframes in a row | `video1` skips two groups, and its viewers get `unavailable`. |

If it stops just once, or loses one keyframe, `video1` loses no group. P2 and P4 are broken, since every picture of `video1` came.

**Cause.** When the lead track misses a boundary, `Cutter.missed` in `internal/clients/grouping/grouping.go` unlocks the grid. `holds` then keeps back every picture track until the lead's next keyframe.
The other tracks' keyframes are not looked at, and `probe` times its search by the lead's samples alone. `checkProgress` counts what is held as a track that makes no group.

**Fix.** A rendition that is making groups goes on by the old grid. It takes the lead when the first has had no keyframe for a group and a half. The lead for steps in the timestamps passes on likewise.

**Test.** `TestASecondRenditionOutlivesAFirstThatSputtersOut` in `internal/clients/transmux`.
