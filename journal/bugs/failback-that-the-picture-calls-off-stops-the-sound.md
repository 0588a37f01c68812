# A failback that the picture called off stopped the sound

**Found by** the recorded check, between unlocked encoders.

**How it showed.** The returning source lost a picture just as the sound was going back to it. Viewers had no sound for 10 s, and got `unavailable`.

**Cause.** The old source's sound stood back for the planned move, and the new one's was refused for not going with the picture. That lasted as long as the longest budget at the edge.

**Fix.** The old source stands back only for a sound that may be played.

**Tests.** `TestAFailbackThatThePictureCallsOffLeavesTheSoundPlaying`, in `test/feeds`.
