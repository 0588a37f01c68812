# An encoder's restart costs 2 s more sound than picture (open)

**Found by** a run of an independent test's script for restarts, on real processes.

**How it shows.** An encoder stops 10 ms after a group's end, and is back 1 s later. Viewers lack 1 s of pictures, and 3 s of sound.

**Cause.** In MPEG-TS the sound trails its picture, here by about 0.1 s. So the group of pictures is whole, while that of sound lacks its last frames and is dropped. No fix was tried.

**Test.** `TestARestartAtAGroupsEndCostsNoMoreSoundThanPictures`, in `test/feeds`, is marked as expected to fail.
