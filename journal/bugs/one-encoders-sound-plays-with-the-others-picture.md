# One encoder's sound played with the other's picture

**Found by** an independent test of feeds.

**How it showed.** The main one of two unlocked encoders lost its sound. For 8 to 10 s viewers had its picture with the standby's sound, 0.7 s out of step.

**Cause.** Sound followed its picture to another encoder, but nothing made the picture follow its sound until the health record said so.

**Fix.** Once a group of sound has come from an encoder with another clock, the picture goes there too, if that source has all the sounds that are watched.

**Tried.** Asking only whether the old sound is out now: when it came back meanwhile, the picture gave up a group and then stayed. Staying the course whenever the picture is in trouble: a picture that had left first was then pulled back. It now asks whether the old sound has worked since the last picture.

**Tests.** `TestThePictureGoesWithItsSoundBetweenEncodersThatShareNoClock`, seeded, in `test/feeds`.

**Cost.** An outage of the sound alone that outlasts a group now costs the picture a change of encoder, which skips, and another on the way back. One or two groups are still out of step.
