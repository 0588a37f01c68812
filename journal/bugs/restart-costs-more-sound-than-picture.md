# An encoder's restart costs 2 s more sound than picture

**Found by** a run of an independent test's script for restarts, on real processes.

**How it shows.** An encoder stops 10 ms after a group's end, and is back 1 s later. Viewers lack 1 s of pictures, and 3 s of sound.

**Cause.** In MPEG-TS the sound trails its picture, here by about 0.1 s. So the group of pictures is whole, while that of sound lacks its last frames and is dropped.

**Fix.** When a steady input stops for 1.3 s, restarts or ends, the sound of a group whose pictures are whole is filled with silence, and marked as in doubt. Waiting for the restart would leave it too old for the budget.

**Cost.** If the input was only held up for that long, the silence replaces sound that comes later.

**Test.** `TestARestartAtAGroupsEndCostsNoMoreSoundThanPictures`, in `test/feeds`.
