# One lost keyframe also costs the group before it, picture and sound

**Found by** a tester of the clients and connectors.

**How it showed.** A feed with B-frames lost one keyframe. Viewers lost 4 s of picture and 2 s of sound. If the picture then went away, the sound stopped too, and the publisher exited.

**Cause.** ffmpeg stretched the last picture over the hole, which read as a variable rate, so the group waited for the next keyframe and was aborted. The search for that keyframe held every track.

**Fix.** A group at an even rate ends with its last picture, however long that lasts. Once there has been a grid, sound is cut by it during the search.

**Tests.** `TestAReceiverDropsTheGroupsThatItsFeedDamaged`, `TestSoundGoesOnWhileThePicturesKeyframesAreSought` and `TestTheSoundOfAPairAgreesAfterASpliceAndLosesNothing` in `internal/clients/grouping`.

**Cost.** After keyframes have moved, the sound's boundaries follow a group or two later. The first case passes with the recipe that it was found with. With [today's](lost-datagram-spoils-a-group.md),
ffmpeg itself drops the picture before the hole, so that group has lost one and is left to the standby.
