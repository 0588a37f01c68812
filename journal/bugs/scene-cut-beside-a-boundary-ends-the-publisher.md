# A scene cut just before a boundary costs a group, and two end the publisher

**Found by** a tester who read the fix for [keyframes on the clock](keyframes-on-the-clock-lose-groups-at-29.97.md).

**How it showed.** The manual's first recipe played a film at 29.97 frames a second, with two scene cuts that each came one picture before a forced keyframe. The first cost a picture and a warning.
At the second `hitless publish` exited with "no keyframe at each 2s group boundary". The last release does so with `-tune zerolatency`. That fix spread it to other phases, and to 25 and 50 a second.

**Cause.** The cut is near enough to the boundary to open the group, which then has one picture more. Its durations added up a picture early, and its last picture was taken for a missed boundary.

**Fix.** A group's length counts from its last keyframe that is near the boundary. If the grid had followed the cut, it moves on to that keyframe. A feed of keyframes only is cut as before.
So is a group that began a whole group after the one before, at an even rate. A tester who read this fix found that a cut at a group's second picture otherwise made it wait for the next keyframe,
so that a film lost its last 2 s.

The same runs showed that RTMP's whole milliseconds could make a short group seem a whole picture short, so that it waited 2 s for the next fragment. The comparison now uses the smoothed length of a picture.

**Tests.** `TestASceneCutBesideABoundaryCostsNoPicture`, `TestAGroupWhoseSecondPictureIsASceneCutEndsAtItsLastPicture` and `TestAShortGroupFromRTMPDoesNotWaitForTheNextFragment` in `internal/clients/grouping`.

**Cost.** A group whose second picture is a scene cut still ends one picture later, and is lost if the input ends there, when it is a source's first, follows a short group, or has uneven pictures. With a fragment for each keyframe, a group that is a picture short and has a keyframe within it still waits for the next fragment.
